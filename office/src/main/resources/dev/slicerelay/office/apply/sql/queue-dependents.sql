-- Moves to phase ?1 every change whose chain of blockers leads to a change in that phase.
WITH RECURSIVE queued (id, label) AS (
    SELECT id, label FROM change WHERE phase = ?1
    UNION
    SELECT c.id, c.label FROM queued q CROSS JOIN change c ON c.blocker = q.label
)
UPDATE change SET phase = ?1 WHERE id IN (SELECT id FROM queued) AND phase <> ?1
