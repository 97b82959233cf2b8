-- Runs before and after the foreign key triggers of one row, and fails if they have updated or deleted any row of the tables
-- whose oids are its argument. The server's counters need no privilege on those tables.
CREATE OR REPLACE FUNCTION _slicerelay_guard_actions() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    setting_name text := 'slicerelay.row_counts_' || pg_trigger_depth();
    table_ids oid[] := tg_argv[0];
    table_id oid;
    row_counts bigint[];
BEGIN
    FOREACH table_id IN ARRAY table_ids LOOP
        row_counts := row_counts || (pg_stat_get_xact_tuples_updated(table_id) + pg_stat_get_xact_tuples_deleted(table_id));
    END LOOP;
    IF starts_with(tg_name, 'RI_ConstraintTrigger_a_0') THEN
        setting_name := set_config(setting_name, row_counts::text, true);
    ELSIF current_setting(setting_name) <> row_counts::text THEN
        RAISE restrict_violation USING MESSAGE = '%s in table ' || (
            SELECT min(id::regclass::text)
            FROM unnest(table_ids, row_counts, current_setting(setting_name)::bigint[]) counts (id, new_count, old_count)
            WHERE new_count <> old_count);
    END IF;
    RETURN NULL;
END
$$
