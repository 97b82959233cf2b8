offices: workshop
rules:
  - {table: supplier, all_offices: true, where: "id <= 2"}
  - {table: subscription, office_column: workshop_id}
  - {table: price_list, parent_of: subscription}
  - {table: price, child_of: price_list}
  - {table: customer, office_column: workshop_id}
  - {table: job, child_of: customer, where: "opened_at > now() - interval '30 days'"}
  - {table: job_event, child_of: job}
  - {table: job_part, child_of: job}
  - {table: remark, child_of: job}
  - {table: remark, child_of: customer}
references:
  - {table: job_part, columns: [job_id], parent: job}
  - {table: job_part, columns: [part_code], parent: part, parent_columns: [code]}
  - {table: remark, columns: [subject_id], parent: job, where: "subject_type = 'Job'"}
  - {table: remark, columns: [subject_id], parent: customer, where: "subject_type = 'Customer'"}
tables:
  card: {exclude: true}
  part: {exclude_columns: [cost]}
