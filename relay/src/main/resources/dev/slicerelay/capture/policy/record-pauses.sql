-- The entries of the control log for the present pauses of some offices. The parameter is an array of ids, in which NULL stands for all.
SELECT jsonb_agg(jsonb_build_object('key', coalesce('pause/' || id, 'pause'), 'kind', 'pause', 'version', pause_revision, 'officeId', id,
    'durable', is_paused, 'value', jsonb_build_object('paused', is_paused)))
FROM (SELECT DISTINCT unnest(?::text[])) ids(id) LEFT JOIN slicerelay.office_pause ON office_id = id,
    slicerelay.installation, coalesce(paused, all_paused) is_paused
