-- What must not be true of any snapshot of an office. :office_id is a literal.
SELECT 'a customer of another office: ' || id FROM fault_test_till_customer WHERE office_id <> :office_id
UNION ALL
SELECT 'a marker of another office: ' || serial FROM fault_test_till_marker WHERE office_id <> :office_id
UNION ALL
SELECT 'a product outside the slice: ' || id FROM fault_test_till_product WHERE id = 0
UNION ALL
SELECT 'an order without its customer: ' || serial FROM fault_test_till_order WHERE customer_id NOT IN (SELECT id FROM fault_test_till_customer)
UNION ALL
SELECT 'a line without its order: ' || serial FROM fault_test_till_line WHERE order_id NOT IN (SELECT id FROM fault_test_till_order)
UNION ALL
SELECT 'a part of an order: ' || o.serial
FROM fault_test_till_order o LEFT JOIN fault_test_till_line l ON l.order_id = o.id AND l.serial = o.serial
GROUP BY o.id, o.serial, o.line_count HAVING count(l.id) <> o.line_count
UNION ALL
SELECT 'a counter that differs from the sum of its markers: ' || serial_sum FROM fault_test_till_counter
WHERE number = 1 AND serial_sum <> (SELECT sum(serial) FROM fault_test_till_marker)
UNION ALL
SELECT 'a duplicate marker: ' || serial FROM fault_test_till_marker GROUP BY serial HAVING count(*) > 1
