-- The last column is whether the source has the revision of the rules, the epoch and the horizon that are the parameters.
SELECT pause_scope, rules, rules_revision, latest.epoch, latest.number, coalesce(previous_rules, ''), coalesce(active_rules, rules),
    rules_revision >= ? AND EXISTS (
        SELECT FROM slicerelay.epoch e WHERE id = ? AND ? <= coalesce(
            (SELECT min(first_horizon) - 1 FROM slicerelay.epoch WHERE first_horizon > e.first_horizon), latest.number))
FROM slicerelay.installation LEFT JOIN (SELECT epoch, number FROM slicerelay.horizon ORDER BY number DESC LIMIT 1) latest ON true
WHERE rules IS NOT NULL
