-- Locks the row, which writes a WAL record and no row version. The lock lets only one relay's backend wait for a standby.
INSERT INTO slicerelay.standby_barrier DEFAULT VALUES ON CONFLICT (singleton) DO UPDATE SET singleton = true WHERE false
