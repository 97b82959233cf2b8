-- The Finvale transactions that must maintain a routing column. Parameters and results are those of the originals.

-- name: place_order
WITH input AS (SELECT ?::bigint AS customer_id, ?::bigint AS order_id, ?::bigint[] AS product_ids),
owner AS (SELECT office_id FROM customer WHERE id = (SELECT customer_id FROM input) FOR KEY SHARE),
new_order AS (
    INSERT INTO sales_order
    SELECT order_id, customer_id, 'SO-' || upper(to_hex((random() * 2e9)::int)), 'open', random() * 4000,
        current_date, now(), office_id
    FROM input, owner),
new_lines AS (
    INSERT INTO order_line
    SELECT order_id * 20 + line_number, order_id, product_id, 1 + random() * 24, random() * 300, now(), office_id
    FROM input, owner, unnest(product_ids) WITH ORDINALITY AS line (product_id, line_number))
SELECT txid_current(), 1 + cardinality(product_ids), ARRAY[office_id] FROM input, owner;

-- name: record_payment
WITH input AS (SELECT ?::bigint AS payment_id, ?::bigint AS invoice_id, ?::bigint AS customer_id, random() * 500 AS amount),
owner AS (
    UPDATE customer SET balance = balance - amount, updated_at = now() FROM input WHERE id = customer_id
    RETURNING office_id, input.*),
paid AS (UPDATE invoice SET paid_amount = paid_amount + amount, updated_at = now() FROM owner WHERE id = invoice_id)
INSERT INTO payment SELECT payment_id, invoice_id, 1, amount, now(), office_id FROM owner
RETURNING txid_current(), 3, ARRAY[office_id];

-- name: toggle_assignment
SELECT txid_current(), toggle_offices(list, ARRAY[office]), ARRAY[office]
FROM (SELECT ?::bigint AS office, ?::bigint AS list) input;

-- name: reassign_lists
SELECT txid_current(), sum(toggle_offices(list, offices)), offices
FROM (SELECT unnest(?::bigint[]) AS list, ?::bigint[] || ?::bigint[] AS offices) input GROUP BY offices;
