INSERT INTO fault_test.key_set
SELECT (SELECT coalesce(max(version), 0) + 1 FROM fault_test.key_set), keys
FROM (SELECT ARRAY(SELECT k FROM fault_test.current_key k ORDER BY k.oid) AS keys) present
WHERE keys IS DISTINCT FROM (SELECT keys FROM fault_test.key_set ORDER BY version DESC LIMIT 1);

-- Once the latest horizon has the current catalog and no pending definition, no later one may have an earlier definition.
DO $$
BEGIN
    IF (SELECT count(*) FROM fault_test.rules, fault_test.key_set) = 1 THEN
        RETURN;
    END IF;
    IF to_regclass('slicerelay.pending_definition') IS NOT NULL THEN
        IF EXISTS (TABLE slicerelay.pending_definition) OR NOT EXISTS (TABLE slicerelay.extensible_horizon) THEN
            RETURN;
        END IF;
    END IF;
    DELETE FROM fault_test.rules WHERE version < (SELECT max(version) FROM fault_test.rules WHERE stored);
    DELETE FROM fault_test.key_set WHERE version < (SELECT max(version) FROM fault_test.key_set);
END $$
