-- The months, days and microseconds of an interval, or no row if one of them exceeds 1,000 years.
SELECT months::bigint, days::bigint, micros::bigint
FROM (SELECT {interval}) constant(amount), LATERAL (SELECT
    extract(year FROM amount) * 12 + extract(month FROM amount) AS months,
    extract(day FROM amount) AS days,
    (extract(hour FROM amount) * 60 + extract(minute FROM amount)) * 60e6 + extract(microseconds FROM amount) AS micros) fields
WHERE abs(months) <= 12000 AND abs(days) <= 366000 AND abs(micros) <= 366000 * 86400e6
