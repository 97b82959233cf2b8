-- If no relay has seen the office's row yet, the period of its absence starts again, and any row may return.
-- While a change of the catalog has no horizon, this also confirms that the change has left the office its id. A suspended
-- token beside a valid one then stays suspended, because it may be that of an earlier office with this id.
WITH token AS (
    SELECT id, office_id, blocked_horizon FROM slicerelay.credential c, (
        SELECT CASE WHEN NOT EXISTS (TABLE slicerelay.extensible_horizon) THEN coalesce(max(number), 0) END FROM slicerelay.horizon
    ) latest(blocked_horizon)
    WHERE id = ANY (?::bigint[]) AND CASE WHEN slicerelay.is_suspended(office_exists, absent_since)
        THEN blocked_horizon IS NULL OR NOT EXISTS (
            SELECT FROM slicerelay.credential WHERE office_id = c.office_id AND NOT slicerelay.is_suspended(office_exists, absent_since))
        ELSE blocked_horizon IS NOT NULL END
), deleted_row AS (
    DELETE FROM slicerelay.office_row r USING token, slicerelay.office_table
    WHERE r.id = slicerelay.normalize_office_id(office_id, key_form) AND coalesce(deleted_horizon, omitted_horizon) IS NOT NULL
)
UPDATE slicerelay.credential c
SET absent_since = CASE WHEN NOT office_exists THEN now() END, confirmed_horizon = blocked_horizon,
    reinstatement_count = reinstatement_count + 1
FROM token WHERE c.id = token.id
