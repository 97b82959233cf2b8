offices: {table: Clinic, identity_column: code}
rules:
  - {table: Front Desk.Patient, office_column: clinic, where: "\"Status\" IN ('A', 'B ') AND \"Known \"\"As\"\"\" NOT LIKE '_'"}
  - {table: Front Desk.Patient, child_of: Front Desk.Patient, via: [guarantor], where: "\"größe\" > 0.1"}
  - {table: Front Desk.Visit.Log, child_of: Front Desk.Patient}
  - {table: user, parent_of: Front Desk.Visit.Log}
  - {table: user, parent_of: user}
  - {table: billing.user, child_of: user}
  - {table: billing.claim, child_of: Front Desk.Visit.Log, where: "amount NOT BETWEEN 20 AND 60.5"}
tables:
  user: {exclude_columns: [password_hash]}
  Front Desk.Visit.Log: {exclude_columns: [notes]}
