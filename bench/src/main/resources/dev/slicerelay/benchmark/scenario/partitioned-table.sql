CREATE TABLE till_sale (id bigint, office_id bigint NOT NULL, sold_on date NOT NULL, amount numeric(10, 2) NOT NULL)
PARTITION BY RANGE (id);

DO $$ BEGIN
    FOR number IN 0..7 LOOP
        EXECUTE format('CREATE TABLE till_sale_%s PARTITION OF till_sale FOR VALUES FROM (%s) TO (%s)',
            number, number * {row_count}, (number + 1) * {row_count});
    END LOOP;
END $$;

INSERT INTO till_sale
SELECT id, 1 + id % (SELECT count(*) FROM office), current_date - (random() * 700)::int, random() * 300
FROM generate_series(0, 8 * {row_count} - 1) id;

ALTER TABLE till_sale ADD PRIMARY KEY (id);

ANALYZE till_sale;
