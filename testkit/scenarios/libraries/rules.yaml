offices: library
rules:
  - {table: member, office_column: library_id}
  - {table: loan, child_of: member}
