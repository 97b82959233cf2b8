writes:
  - {table: sales_order, insert: true}
  - {table: order_line, insert: true, update: [quantity, updated_at]}
