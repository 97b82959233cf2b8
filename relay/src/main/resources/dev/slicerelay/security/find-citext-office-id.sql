-- A template for format-office-query.sql.
SELECT o.%1$I::text FROM %2$I.%3$I o WHERE lower(o.%1$I::text COLLATE "default") = lower(?::text)
