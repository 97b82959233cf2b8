SELECT oid, enumlabel FROM pg_enum WHERE enumtypid = ?::regtype
