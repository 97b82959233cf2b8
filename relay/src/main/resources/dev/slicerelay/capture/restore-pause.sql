-- Parameters: an array of the office id, which is NULL for all offices, and the revision of the pause.
WITH lost AS (
    SELECT * FROM (SELECT unnest(?::text[]) AS office_id, ?::bigint AS revision) input
    WHERE NOT EXISTS (
        SELECT FROM slicerelay.pause_command c
        WHERE c.revision >= input.revision AND (c.office_id IS NULL OR c.office_id = input.office_id))
), overridden AS (
    DELETE FROM slicerelay.pause_command c USING lost
    WHERE c.revision < lost.revision AND lost.office_id IS NULL
), inserted AS (
    INSERT INTO slicerelay.pause_command SELECT office_id, true, revision FROM lost
    ON CONFLICT (office_id) DO UPDATE SET paused = true, revision = excluded.revision
), updated AS (
    UPDATE slicerelay.installation
    SET all_paused = all_paused OR lost.office_id IS NULL, pause_revision = greatest(pause_revision, lost.revision) FROM lost
)
INSERT INTO slicerelay.office_pause (office_id, paused)
SELECT office_id, true FROM lost WHERE office_id IS NOT NULL
UNION SELECT p.office_id, true FROM slicerelay.office_pause p, lost
WHERE lost.office_id IS NULL
    AND NOT EXISTS (SELECT FROM slicerelay.pause_command c WHERE c.office_id = p.office_id AND c.revision > lost.revision)
ON CONFLICT (office_id) DO UPDATE SET paused = true
