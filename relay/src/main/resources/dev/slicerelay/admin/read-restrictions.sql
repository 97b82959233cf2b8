-- The revocations of tokens and the pauses after a batch of the control log, with the office and the region that each concerns.
SELECT entry.kind = 'pause', id, coalesce(office.value ->> 'regionId', entry.value #>> '{edge, region, id}'), max(entry.batch_number)
FROM slicerelay.control_entry entry CROSS JOIN regexp_replace(CASE WHEN entry.kind = 'pause' THEN entry.office_id END, '\x1f[^\x1f]*$', '') paused_id
CROSS JOIN LATERAL (SELECT coalesce(paused_id, entry.office_id)) concerned(id)
LEFT JOIN slicerelay.control_entry office ON office.key = 'office/' || id
WHERE entry.batch_number > ? AND (entry.kind = 'revocation' AND jsonb_exists(entry.value, 'hash') OR entry.kind = 'pause' AND entry.value -> 'paused' = 'true')
GROUP BY 1, 2, 3
