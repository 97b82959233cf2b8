-- The entry of the control log for the installed rules, unless it has them. The first one yields to any that a restore has lost.
SELECT jsonb_build_array(jsonb_build_object('key', 'rules', 'kind', 'rules', 'version', CASE WHEN key IS NULL THEN 1 ELSE -1 END, 'durable', true,
    'value', jsonb_build_object('text', rules)))
FROM slicerelay.installation LEFT JOIN slicerelay.control_entry ON key = 'rules' WHERE rules IS DISTINCT FROM value ->> 'text'
