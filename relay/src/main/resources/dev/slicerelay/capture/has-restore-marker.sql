SELECT EXISTS (SELECT FROM pg_policy WHERE polrelid = 'slicerelay.preparation'::regclass AND polname = 'restore_marker')
