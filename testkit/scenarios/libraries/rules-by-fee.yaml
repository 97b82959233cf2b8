offices: library
rules:
  - {table: member, office_column: library_id, where: "fee > 30"}
  - {table: loan, child_of: member}
  - {table: review, child_of: member}
  - {table: topic, all_offices: true}
