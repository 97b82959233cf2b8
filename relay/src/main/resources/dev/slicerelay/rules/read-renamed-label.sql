-- Parameters: the object id of an enum label, and its last known text.
SELECT quote_literal(enumlabel) FROM pg_enum WHERE oid = ?::oid AND enumlabel <> ?
