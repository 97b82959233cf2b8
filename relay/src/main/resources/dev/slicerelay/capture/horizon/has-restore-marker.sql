-- A parallel restore may create the marker early. It creates a primary key after the table's rows, and an epoch shows the new origin.
SELECT EXISTS (SELECT FROM pg_policy WHERE polrelid = 'slicerelay.preparation'::regclass AND polname = 'restore_marker')
    AND EXISTS (SELECT FROM pg_constraint WHERE conrelid = 'slicerelay.epoch'::regclass AND contype = 'p')
