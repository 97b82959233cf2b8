# Text office ids, offices that are deleted and created again, quoted names, and renames with no rule change.
offices: [north, Süd 2, o'hare]

transactions:
  - name: delete a depot
    sql: DELETE FROM "Depot" WHERE "Code" = (SELECT pick_depot()) AND random() < 0.2
  - name: create or move a depot
    weight: 4
    sql: |
      INSERT INTO "Depot" SELECT pick_depot(), (SELECT "Code" FROM "Depot" WHERE random() < 0.3 LIMIT 1)
      ON CONFLICT ("Code") DO UPDATE SET parent = excluded.parent
  - name: move a vehicle
    weight: 10
    sql: |
      UPDATE "Fleet".vehicle
      SET depot = pick_depot(), fuel = random() * 90, state = (enum_range(state))[1 + floor(random() * 3)]
      WHERE plate = (SELECT pick_plate())
  - name: change a plate
    weight: 3
    sql: UPDATE "Fleet".vehicle SET plate = left(md5(random()::text), 12) WHERE plate = (SELECT pick_plate())
  - name: record trips
    weight: 15
    sql: |
      DELETE FROM trip WHERE random() < 0.01;
      INSERT INTO trip SELECT pick_plate(), clock_timestamp(), random() * interval '3 days', jsonb_build_object('kg', random());
  - name: truncate the trips
    sql: DO $$ BEGIN IF random() < 0.2 THEN TRUNCATE trip; END IF; END $$

repeat_steps: true
steps:
  - name: rename a table, rule columns and an enum value
    sql: |
      ALTER TABLE trip RENAME TO journey;
      ALTER TABLE journey RENAME plate TO vehicle_plate;
      ALTER TABLE "Fleet".vehicle RENAME depot TO home;
      ALTER TABLE "Fleet".vehicle RENAME state TO status;
      ALTER TYPE vehicle_state RENAME VALUE 'idle' TO 'parked';
  - name: rename them back
    sql: |
      ALTER TABLE journey RENAME vehicle_plate TO plate;
      ALTER TABLE journey RENAME TO trip;
      ALTER TABLE "Fleet".vehicle RENAME home TO depot;
      ALTER TABLE "Fleet".vehicle RENAME status TO state;
  - name: rename only the enum value back
    sql: ALTER TYPE vehicle_state RENAME VALUE 'parked' TO 'idle'
  - name: retype a key
    sql: ALTER TABLE trip ALTER started_at TYPE timestamptz USING started_at AT TIME ZONE 'Asia/Tokyo'
  - name: retype the key back
    sql: ALTER TABLE trip ALTER started_at TYPE timestamp
