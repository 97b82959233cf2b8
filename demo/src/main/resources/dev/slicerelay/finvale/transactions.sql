-- Each statement is one transaction. It returns its transaction id, the number of rows that it changed, and the
-- offices that own the customer concerned, if any.

-- name: place_order
WITH input AS (SELECT ?::bigint AS customer_id, ?::bigint AS order_id, ?::bigint[] AS product_ids),
new_order AS (
    INSERT INTO sales_order
    SELECT order_id, customer_id, 'SO-' || upper(to_hex((random() * 2e9)::int)), 'open', random() * 4000,
        current_date, now()
    FROM input),
new_lines AS (
    INSERT INTO order_line
    SELECT order_id * 20 + line_number, order_id, product_id, 1 + random() * 24, random() * 300, now()
    FROM input, unnest(product_ids) WITH ORDINALITY AS line (product_id, line_number))
SELECT txid_current(), 1 + cardinality(product_ids), ARRAY(SELECT office_id FROM customer WHERE id = customer_id)
FROM input;

-- name: cancel_order
WITH old_lines AS (DELETE FROM order_line WHERE sales_order_id = ? RETURNING 1),
old_order AS (DELETE FROM sales_order WHERE id = ? RETURNING customer_id)
SELECT txid_current(), 1 + (SELECT count(*) FROM old_lines),
    ARRAY(SELECT office_id FROM customer WHERE id = customer_id)
FROM old_order;

-- name: record_payment
WITH new_payment AS (INSERT INTO payment VALUES (?, ?, 1, random() * 500, now()) RETURNING invoice_id, amount),
paid AS (
    UPDATE invoice SET paid_amount = paid_amount + amount, updated_at = now() FROM new_payment WHERE id = invoice_id)
UPDATE customer SET balance = balance - (SELECT amount FROM new_payment), updated_at = now() WHERE id = ?
RETURNING txid_current(), 3, ARRAY[office_id];

-- name: update_order_line
WITH changed AS (
    UPDATE order_line SET quantity = 1 + random() * 24, updated_at = now() WHERE id = ANY (?) RETURNING 1)
SELECT txid_current(), count(*), ARRAY(SELECT office_id FROM customer WHERE id = ?) FROM changed;

-- name: update_invoice_line
WITH changed AS (UPDATE invoice_line SET amount = amount + 0.01 + random() WHERE id = ANY (?) RETURNING 1)
SELECT txid_current(), count(*), ARRAY(SELECT office_id FROM customer WHERE id = ?) FROM changed;

-- name: update_sales_order
WITH changed AS (
    UPDATE sales_order SET status = (ARRAY['approved', 'on hold', 'completed'])[1 + floor(random() * 3)],
        updated_at = now()
    WHERE id = ANY (?) RETURNING 1)
SELECT txid_current(), count(*), ARRAY(SELECT office_id FROM customer WHERE id = ?) FROM changed;

-- name: update_shipment
WITH changed AS (
    UPDATE shipment SET status = (ARRAY['pending', 'in progress', 'completed'])[1 + floor(random() * 3)],
        updated_at = now()
    WHERE id = ANY (?) RETURNING 1)
SELECT txid_current(), count(*), ARRAY(SELECT office_id FROM customer WHERE id = ?) FROM changed;

-- name: update_price
WITH changed AS (
    UPDATE price SET amount = greatest(0.5, amount + random() * 2 - 1), updated_at = now()
    WHERE id = ANY (?) RETURNING 1)
SELECT txid_current(), count(*), '{}'::bigint[] FROM changed;

-- name: update_product
WITH changed AS (UPDATE product SET weight_kg = random() * 40, updated_at = now() WHERE id = ANY (?) RETURNING 1)
SELECT txid_current(), count(*), '{}'::bigint[] FROM changed;

-- name: update_stock_level
WITH changed AS (
    UPDATE stock_level SET quantity = random() * 900, updated_at = now() WHERE id = ANY (?) RETURNING 1)
SELECT txid_current(), count(*), '{}'::bigint[] FROM changed;

-- name: update_exchange_rate
WITH changed AS (
    UPDATE exchange_rate SET rate = 0.5 + random() * 20, updated_at = now() WHERE id = ANY (?) RETURNING 1)
SELECT txid_current(), count(*), ARRAY(SELECT id FROM office) FROM changed;

-- name: reassign_customers
WITH previous AS (SELECT id, office_id FROM customer WHERE id = ANY (?) ORDER BY id FOR NO KEY UPDATE),
changed AS (
    UPDATE customer SET office_id = ?, updated_at = now() FROM previous WHERE customer.id = previous.id
    RETURNING customer.office_id)
SELECT txid_current(), count(*), ARRAY(SELECT office_id FROM previous UNION SELECT office_id FROM changed)
FROM changed;

-- name: toggle_assignment
WITH input AS (SELECT ?::bigint AS office, ?::bigint AS list),
removed AS (DELETE FROM office_price_list USING input WHERE office_id = office AND price_list_id = list RETURNING 1),
added AS (
    INSERT INTO office_price_list
    SELECT nextval('assignment_id'), office, list, current_date FROM input WHERE NOT EXISTS (SELECT FROM removed))
SELECT txid_current(), 1, ARRAY[office] FROM input;

-- name: reassign_lists
WITH input AS (SELECT ?::bigint[] AS lists, ?::bigint[] AS gainers, ?::bigint[] AS losers),
removed AS (
    DELETE FROM office_price_list USING input WHERE price_list_id = ANY (lists) AND office_id = ANY (losers)
    RETURNING 1),
added AS (
    INSERT INTO office_price_list
    SELECT nextval('assignment_id'), office, list, current_date
    FROM input, unnest(gainers) AS office, unnest(lists) AS list
    RETURNING 1)
SELECT txid_current(), (SELECT count(*) FROM removed) + (SELECT count(*) FROM added), gainers || losers FROM input;
