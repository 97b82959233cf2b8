INSERT INTO reservation (office_id, expires_at)
SELECT office.id, to_timestamp({expiry_micros} / 1e6)
FROM generate_series(1, {row_count}) number, office
WHERE office.id % {stride} <> 0
ORDER BY number;
