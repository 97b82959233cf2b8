-- A restore of a dump can leave the tables of the other format behind.
SELECT to_regclass('slicerelay.credential') IS NOT NULL AND coalesce((SELECT format_version < 7 FROM slicerelay.installation), true)
