rules:
  - {table: fault_test_stock_clock, all_offices: true}
  - {table: fault_test_stock_shelf, office_column: office_id}
  - {table: fault_test_stock_item, child_of: fault_test_stock_shelf}
  - {table: fault_test_stock_part, child_of: fault_test_stock_item}
