-- The parameter is a column name. Source schema 3 has no column previous_rules, which then reads as NULL.
SELECT rules_text FROM slicerelay.installation i, jsonb_extract_path_text(to_jsonb(i), ?) rules_text WHERE rules_text IS NOT NULL
