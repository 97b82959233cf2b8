SELECT oid FROM pg_enum WHERE enumtypid = ?::regtype AND enumlabel = ?
