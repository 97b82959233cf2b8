offices: library
rules:
  - {table: member, office_column: library_id}
  - {table: loan, child_of: member}
  - {table: title, parent_of: loan}
  - {table: review, child_of: title, where: "rating > 1"}
