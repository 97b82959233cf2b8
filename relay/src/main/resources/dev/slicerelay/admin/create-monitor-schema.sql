-- The rest of the transaction runs as the installation's owner, who then owns the functions.
DO $$
DECLARE
    owner_name text := (SELECT pg_get_userbyid(nspowner) FROM pg_namespace WHERE nspname = 'slicerelay');
BEGIN
    EXECUTE format('CREATE SCHEMA slicerelay_monitor AUTHORIZATION %I', owner_name);
    PERFORM set_config('role', owner_name, true);
END $$;
COMMENT ON SCHEMA slicerelay_monitor IS 'Created by slicerelay grant'
