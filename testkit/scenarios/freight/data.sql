INSERT INTO terminal SELECT n, 'Terminal ' || n FROM generate_series(-1, 4) n;
INSERT INTO tariff SELECT round(n, n % 4), 'Tariff ' || n, random() FROM generate_series(1, 20) n;
INSERT INTO tariff_band SELECT id, weight, random() * 1e10 FROM tariff, unnest('{0, 0.1, Infinity}'::float8[]) weight;
INSERT INTO sailing SELECT DATE '2006-01-01' + n, 'Vessel ' || n FROM generate_series(0, 30) n;
INSERT INTO exchange_rate VALUES ('DEM', '-infinity', 1.95583);
INSERT INTO shipment
SELECT terminal.id, n, pick_integer(-1, 4), pick_integer(1, 20), DATE '2006-01-01' + pick_integer(0, 30), 'open'
FROM terminal, generate_series(1, 10) n;
CALL insert_scans(60);
CALL insert_scans(60);
INSERT INTO dock_queue SELECT id, n, id * 10 + n FROM terminal, generate_series(0, 4) n;
