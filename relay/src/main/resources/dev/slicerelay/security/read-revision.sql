-- Time alone can suspend a token, so the number of suspended ones is part of the revision.
SELECT concat(revision, '/', (SELECT count(*) FROM slicerelay.credential WHERE slicerelay.is_suspended(office_exists, absent_since)), '/', (
    -- The offices' rows are read with the tokens: a second after their last change, and each minute while changes continue.
    SELECT CASE WHEN changed_at < now() - interval '1 second' THEN changed_at ELSE date_trunc('minute', changed_at) END
    FROM slicerelay.office_table))
FROM slicerelay.security
