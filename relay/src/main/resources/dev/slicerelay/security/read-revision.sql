-- Time alone can suspend a token, so the number of suspended ones is part of the revision.
SELECT concat(revision, '/', (SELECT count(*) FROM slicerelay.credential WHERE slicerelay.is_suspended(office_exists, absent_since)))
FROM slicerelay.security
