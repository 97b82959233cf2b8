INSERT INTO "Clinic" SELECT code, code FROM unnest(ARRAY['NORTH', 'north', '007', '7', 'St Mary''s', 'east-2']) code;
INSERT INTO billing.insurer SELECT code, code, 1.5 FROM unnest(ARRAY['SELF', 'A', 'BB', 'CCC', 'DDDDDD', '01']) code;
INSERT INTO diagnosis SELECT 'Dx.' || n, pick_text() FROM generate_series(1, 25) n;
INSERT INTO "user" SELECT n, 'Doctor' || n, pick_clinic(), 'Doctor' || nullif(n / 2, 0), md5(n::text) FROM generate_series(1, 20) n;
INSERT INTO billing."user" SELECT 'Doctor' || n, n::money FROM generate_series(1, 10) n;
INSERT INTO "Front Desk"."Patient"
SELECT 'C' || n, pick_clinic(), 'N' || n, 'N' || nullif(n / 4, 0), pick_insurer(), pick_value('A', 'A', 'DEC', NULL), pick_text(), random()
FROM generate_series(1, 60) n;
INSERT INTO "Front Desk"."Visit.Log"
SELECT 'C' || n, visit, pick_login(), pick_diagnosis(), random() < 0.2, pick_text() FROM generate_series(1, 60) n, generate_series(1, 2) visit;
INSERT INTO billing.claim (chart, visit, rowid, amount, submitted_to) SELECT 'C' || n, 1, n % 3, n * 3.25, 'SELF ' FROM generate_series(1, 60) n;
INSERT INTO referral SELECT 'C' || n, pick_clinic(), DATE '2019-12-25' + n FROM generate_series(1, 15) n;
