WITH input AS (
    SELECT unnest(?::oid[]) AS relation
), deleted AS (
    DELETE FROM slicerelay.statement_table WHERE relation NOT IN (TABLE input)
)
INSERT INTO slicerelay.statement_table TABLE input EXCEPT TABLE slicerelay.statement_table
