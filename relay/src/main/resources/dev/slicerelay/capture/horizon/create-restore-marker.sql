-- See RestoreMarker. The table has no row-level security, so the policy has no effect on access.
DO $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_policy WHERE polrelid = 'slicerelay.preparation'::regclass AND polname = 'restore_marker') THEN
        SET LOCAL lock_timeout = '200ms';
        CREATE POLICY restore_marker ON slicerelay.preparation USING (true);
    END IF;
END $$
