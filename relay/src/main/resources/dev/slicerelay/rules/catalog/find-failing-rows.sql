-- Returns those of row_ids for which the expression of a virtual column fails, by bisection.
CREATE OR REPLACE FUNCTION {schema}.find_failing_rows(relation regclass, column_name text, row_ids tid[]) RETURNS tid[]
LANGUAGE plpgsql STABLE SET enable_seqscan = off AS $$
DECLARE
    middle integer := cardinality(row_ids) / 2;
BEGIN
    BEGIN
        EXECUTE format('SELECT sum(pg_column_size(%I)) FROM %s WHERE ctid = ANY ($1) AND tableoid = $2', column_name, (
            SELECT CASE WHEN relispartition AND NOT pg_has_role(relowner, 'USAGE')
                THEN pg_partition_root(oid)::text ELSE 'ONLY ' || relation END
            FROM pg_class WHERE oid = relation)) USING row_ids, relation;
        RETURN '{}';
    EXCEPTION WHEN data_exception OR feature_not_supported OR program_limit_exceeded OR syntax_error THEN
        IF middle = 0 THEN
            RETURN row_ids;
        END IF;
    END;
    RETURN {schema}.find_failing_rows(relation, column_name, row_ids[:middle])
        || {schema}.find_failing_rows(relation, column_name, row_ids[middle + 1:]);
END $$;
