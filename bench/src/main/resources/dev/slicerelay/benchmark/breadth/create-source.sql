-- KeyKind expands DECLARE(name), COLUMNS(name) and KEY(number). ROW_COUNT is the number of rows in all tables.
SELECT setseed(0.5);

CREATE TABLE branch (id integer PRIMARY KEY);
CREATE TABLE product (DECLARE(product), name text NOT NULL, weight double precision);
CREATE TABLE account (DECLARE(account), branch_id integer NOT NULL, name text NOT NULL, is_closed boolean NOT NULL);
CREATE TABLE invoice (DECLARE(invoice), DECLARE(account), reference text NOT NULL, issued_at timestamptz NOT NULL);
CREATE TABLE line (DECLARE(line), DECLARE(invoice), DECLARE(product), quantity integer NOT NULL, amount numeric(12, 2));

INSERT INTO branch VALUES (1), (2);
INSERT INTO product SELECT KEY(n), md5(random()::text), random() * 40 FROM generate_series(0, ROW_COUNT / 20 - 1) n;
INSERT INTO account SELECT KEY(n), 1 + n % 2, md5(random()::text), random() < 0.1
FROM generate_series(0, ROW_COUNT / 20 - 1) n;
INSERT INTO invoice SELECT KEY(n), KEY(account), left(md5(random()::text), 12), to_timestamp(1.6e9 + random() * 1e8)
FROM (SELECT n, floor(random() * (ROW_COUNT / 20))::integer AS account FROM generate_series(0, ROW_COUNT / 20 * 3 - 1) n) t;
INSERT INTO line SELECT KEY(n), KEY(invoice), KEY(product), floor(random() * 100), random() * 900
FROM (SELECT n, n / 5 AS invoice, floor(random() ^ 3 * (ROW_COUNT / 20))::integer AS product
    FROM generate_series(0, ROW_COUNT / 20 * 15 - 1) n) t;

ALTER TABLE product ADD PRIMARY KEY (COLUMNS(product));
ALTER TABLE account ADD PRIMARY KEY (COLUMNS(account)), ADD FOREIGN KEY (branch_id) REFERENCES branch;
ALTER TABLE invoice ADD PRIMARY KEY (COLUMNS(invoice)), ADD FOREIGN KEY (COLUMNS(account)) REFERENCES account;
ALTER TABLE line ADD PRIMARY KEY (COLUMNS(line)), ADD FOREIGN KEY (COLUMNS(invoice)) REFERENCES invoice,
    ADD FOREIGN KEY (COLUMNS(product)) REFERENCES product;
CREATE INDEX ON account (branch_id);
CREATE INDEX ON invoice (COLUMNS(account));
CREATE INDEX ON line (COLUMNS(invoice));
CREATE INDEX ON line (COLUMNS(product));
