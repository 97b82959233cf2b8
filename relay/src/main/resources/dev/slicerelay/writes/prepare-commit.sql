-- The short timeouts were for the writes, whose work must not be lost now.
SELECT pg_catalog.set_config('lock_timeout', '500ms', true), pg_catalog.set_config('statement_timeout', '20s', true)
