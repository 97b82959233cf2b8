INSERT INTO "Depot" VALUES ('north'), ('Süd 2'), ('o''hare'), ('hub');
INSERT INTO "Fleet".vehicle (plate, depot) SELECT 'V' || n, pick_depot() FROM generate_series(1, 40) n;
