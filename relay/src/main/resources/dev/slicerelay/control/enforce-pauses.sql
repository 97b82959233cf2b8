-- Adds the pauses of the log to the delivery policy. A later entry for an office overrides the one for all offices.
WITH pause AS MATERIALIZED (
    SELECT office_id, version, (value -> 'paused')::boolean AS paused FROM {entries} entry WHERE kind = 'pause'
), fleet AS MATERIALIZED (
    SELECT coalesce(max(version), 0) AS version, bool_or(paused) IS TRUE AS paused FROM pause WHERE office_id IS NULL
), updated AS (
    UPDATE slicerelay.installation
    SET all_paused = all_paused OR fleet.paused, pause_revision = greatest(pause_revision, (SELECT max(version) FROM pause)) FROM fleet
)
INSERT INTO slicerelay.office_pause (office_id, paused)
SELECT office_id, true FROM pause, fleet WHERE pause.paused AND pause.version > fleet.version
UNION SELECT office_id, true FROM slicerelay.office_pause stored, fleet
WHERE fleet.paused AND NOT EXISTS (SELECT FROM pause WHERE pause.office_id = stored.office_id AND pause.version > fleet.version)
ON CONFLICT (office_id) DO UPDATE SET paused = true
