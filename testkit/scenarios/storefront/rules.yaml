offices: stores
rules:
  - {table: orders, office_column: store_code, where: "placed_at BETWEEN now() - interval '30 days' AND now()"}
  - {table: line_items, child_of: orders}
  - {table: notes, child_of: orders}
  - {table: notes, child_of: notes}
  - {table: notes, office_column: store_code, where: "due_on >= current_date - 10"}
references:
  - {table: line_items, columns: [order_id], parent: orders}
  - {table: line_items, columns: [sku], parent: products, parent_columns: [sku]}
  - {table: products, columns: [category_id], parent: categories}
  - {table: categories, columns: [parent_id], parent: categories}
  - {table: notes, columns: [subject_id], parent: orders, where: "subject_type = 'Order'"}
  - {table: notes, columns: [subject_id], parent: products, where: "subject_type = 'Product'"}
  - {table: notes, columns: [subject_id], parent: notes, where: "subject_type = 'Note'"}
  - {table: users, columns: [invited_by], follow: false}
tables:
  cards: {exclude: true}
  users: {include_columns: [email, name, invited_by]}
