INSERT INTO factory SELECT ('abcdef00-0000-0000-0000-00000000000' || n)::uuid, 'Factory ' || n, n FROM generate_series(1, 4) n;
INSERT INTO employee SELECT n, pick_factory(), nullif(n / 3, 0), n::money FROM generate_series(1, 24) n;
INSERT INTO part (size, drawing)
SELECT ROW(n / 3.0, pick_value('"', 'mm', '', NULL))::dimensions, CASE WHEN n % 10 = 0 THEN decode(repeat(md5(n::text), 200), 'hex') END
FROM generate_series(1, 70) n;
INSERT INTO component
SELECT * FROM (SELECT pick_part() AS assembly_id, pick_part() AS part_id, n FROM generate_series(1, 60) n) candidate
WHERE assembly_id <> part_id ON CONFLICT DO NOTHING;
INSERT INTO work_order (id, factory_id, part_id) SELECT n, pick_factory(), pick_part() FROM generate_series(1, 30) n;
CALL insert_inspections(30);
INSERT INTO calibration VALUES ('', '1 day', '{}', pick_factory(), 'passed');
