SELECT *, slicerelay.to_micros(rejected_at) AS rejected_micros FROM slicerelay.rejected_write
WHERE office_id = coalesce(?::text, office_id) AND device = coalesce(?::text, device) AND (number, write_key) > (?, ?::text::uuid)
ORDER BY number, write_key LIMIT ?
