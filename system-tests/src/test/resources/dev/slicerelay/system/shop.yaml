offices: branch
rules:
  - {table: customer, office_column: branch_id}
  - {table: sale, child_of: customer, via: [customer_id]}
  - {table: branch_list, office_column: branch_id}
  - {table: price_list, parent_of: branch_list}
  - {table: price, child_of: price_list}
