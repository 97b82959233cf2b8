# Drops sale_line, adds purchase_cost, and selects sales by payer as well.
offices: branch
rules:
  - {table: customer, office_column: branch_id, where: "NOT archived"}
  - {table: sale, child_of: customer, via: [payer_id]}
  - {table: sale, child_of: customer, via: [customer_id], where: "total < 500"}
  - {table: customer, parent_of: sale, via: [payer_id]}
  - {table: employee, office_column: branch_id}
  - {table: branch_list, office_column: branch_id}
  - {table: price_list, parent_of: branch_list}
  - {table: price, child_of: price_list, where: "amount BETWEEN 20 AND 180"}
