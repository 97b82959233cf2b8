-- Puts the running offices in two regions. An office that is deleted and inserted again returns to its first region.
ALTER TABLE :offices ADD fault_test_region integer DEFAULT 1;
UPDATE :offices t SET fault_test_region = 1 + o.number % 2 FROM fault_test.office o WHERE o.id = t.:key::text;

-- Steps may rename the key.
CREATE FUNCTION fault_test.set_region() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog AS $$
BEGIN
    NEW.fault_test_region = coalesce((
        SELECT 1 + number % 2 FROM fault_test.office, pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0]
        WHERE indrelid = TG_RELID AND indisprimary AND id = to_jsonb(NEW) ->> attname), 1);
    RETURN NEW;
END $$;
CREATE TRIGGER fault_test_region BEFORE INSERT ON :offices FOR EACH ROW EXECUTE FUNCTION fault_test.set_region();
