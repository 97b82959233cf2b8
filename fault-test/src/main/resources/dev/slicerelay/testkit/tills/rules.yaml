rules:
  - {table: fault_test_till_product, all_offices: true, where: "listed = true"}
  - {table: fault_test_till_customer, office_column: office_id}
  - {table: fault_test_till_order, child_of: fault_test_till_customer}
  - {table: fault_test_till_line, child_of: fault_test_till_order}
  - {table: fault_test_till_counter, office_column: office_id}
  - {table: fault_test_till_marker, office_column: office_id}
writes:
  - {table: fault_test_till_customer, update: [phone]}
  - {table: fault_test_till_order, insert: true}
  - {table: fault_test_till_line, insert: true, delete: true}
  - {table: fault_test_till_counter, add: [serial_sum]}
  - {table: fault_test_till_marker, insert: true}
  - {table: fault_test_till_event, insert: true, office_column: office_id}
  - {function: fault_test_till_report}
