-- A template for format-office-query.sql.
SELECT o.%1$I::text FROM %2$I.%3$I o ORDER BY o.%1$I
