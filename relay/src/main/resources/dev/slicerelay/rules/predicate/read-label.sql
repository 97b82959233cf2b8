SELECT enumlabel FROM pg_enum WHERE oid = ?::oid
