-- The parameter is the prefix of two column names. Source schema 3 has no column previous_rules, which then reads as NULL.
SELECT fields ->> (prefix || 'rules'), fields ->> (prefix || 'bindings')
FROM slicerelay.installation i, to_jsonb(i) fields, CAST(? AS text) prefix WHERE fields ->> (prefix || 'rules') IS NOT NULL
