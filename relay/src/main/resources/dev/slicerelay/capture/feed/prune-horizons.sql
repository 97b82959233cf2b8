-- Deletes the horizons before every lease, or else before the parameter. The journal covers exactly the batches between the remaining ones.
WITH oldest AS (
    SELECT number, catalog_state FROM slicerelay.horizon
    WHERE number = coalesce(
        (SELECT min(number) FROM slicerelay.journal_lease lease JOIN slicerelay.horizon ON number = lease.horizon
            WHERE expires_at > now()), ?)
), expired_leases AS (
    DELETE FROM slicerelay.journal_lease WHERE expires_at <= now()
), unused_states AS (
    DELETE FROM slicerelay.catalog_state WHERE first_horizon < (SELECT catalog_state FROM oldest)
), lower_bound AS (
    UPDATE slicerelay.journal_state SET pruned_below = number FROM oldest WHERE pruned_below < number
)
DELETE FROM slicerelay.horizon
WHERE number >= (SELECT pruned_below FROM slicerelay.journal_state) AND number < (SELECT number FROM oldest)
