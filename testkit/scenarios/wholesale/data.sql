INSERT INTO currency VALUES ('EUR', 1), ('USD', 1.08), ('KR', 11.5);
INSERT INTO branch SELECT n, 'Branch ' || n, n FROM generate_series(1, 7) n;
INSERT INTO employee SELECT n, 1 + (n - 1) % 7, NULL, date '2001-01-01' + n * 100 FROM generate_series(1, 20) n;
INSERT INTO kind SELECT n, nullif(n / 3, 0), 'Kind ' || n FROM generate_series(1, 40) n;
INSERT INTO product
SELECT n, 'P-' || n, pick_number(40), random() * 50, int4send(n), random() * 90 FROM generate_series(1, 200) n;
INSERT INTO price_list SELECT n, (ARRAY['EUR', 'USD', 'KR'])[1 + n % 3], 'List ' || n FROM generate_series(1, 10) n;
INSERT INTO price SELECT pick_number(10), pick_product(), random() * 200 FROM generate_series(1, 250)
ON CONFLICT DO NOTHING;
INSERT INTO branch_list SELECT pick_branch(), pick_number(10) FROM generate_series(1, 14) ON CONFLICT DO NOTHING;
INSERT INTO customer (branch_id, name) SELECT pick_branch(), 'Customer ' || n FROM generate_series(1, 60) n;
INSERT INTO sale (customer_id) SELECT pick_customer() FROM generate_series(1, 100);
INSERT INTO sale_line SELECT id, n, pick_code(), pick_number(9) FROM sale, generate_series(1, 2) n;
