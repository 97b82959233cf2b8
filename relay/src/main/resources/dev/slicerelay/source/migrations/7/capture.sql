-- The pack of an ordinary statement is not worth compressing. This takes no lock that conflicts with a writer.
ALTER TABLE slicerelay.journal_0 SET (toast_tuple_target = 4000);
ALTER TABLE slicerelay.journal_1 SET (toast_tuple_target = 4000);
ALTER TABLE slicerelay.journal_2 SET (toast_tuple_target = 4000);
ALTER TABLE slicerelay.journal_3 SET (toast_tuple_target = 4000);
