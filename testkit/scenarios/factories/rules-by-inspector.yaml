offices: factory
rules:
  - {table: factory, office_column: id}
  - {table: employee, parent_of: factory, via: [manager]}
  - {table: employee, child_of: employee}
  - {table: inspection, child_of: employee, where: "reading >= 0 OR NOT (exact_reading < 2 OR measured_on > '1600-01-01')"}
  - {table: work_order, parent_of: inspection, via: [work_order_id]}
  - {table: part, parent_of: work_order}
  - {table: part, child_of: part, where: "state <> 'released'"}
  - {table: calibration, all_offices: true}
tables:
  part: {exclude_columns: [drawing]}
  inspection: {exclude_columns: [raw_report]}
