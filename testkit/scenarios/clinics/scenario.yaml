offices: [NORTH, north, "007", "7", "St Mary's", east-2]
transactions:
  - name: register or transfer a patient
    weight: 4
    sql: |
      INSERT INTO "Front Desk"."Patient"
      VALUES (generate_chart(), pick_clinic(), 'N' || nextval('serial_number'),
              (SELECT national_id FROM "Front Desk"."Patient" ORDER BY random() LIMIT 1),
              pick_insurer() || pick_value('', ' '), pick_value('A', 'B', 'DEC', NULL), pick_text(),
              pick_value('0.1', '1.82', 'NaN', NULL)::real)
      ON CONFLICT ("Chart #") DO UPDATE
      SET clinic = excluded.clinic, "Status" = excluded."Status", guarantor = excluded.guarantor, insurer = excluded.insurer
  - name: record a visit and its claim
    weight: 5
    sql: |
      WITH visit AS (
          INSERT INTO "Front Desk"."Visit.Log"
          VALUES (pick_chart(), 1 + floor(random() * 3), pick_login(), pick_diagnosis(), pick_value('t', 'f', 'f', NULL)::boolean, pick_text())
          ON CONFLICT ("Chart #", "order") DO UPDATE
          SET physician = excluded.physician, diagnosis = excluded.diagnosis, "sealed?" = excluded."sealed?"
          RETURNING "Chart #", "order")
      INSERT INTO billing.claim (chart, visit, rowid, amount, submitted_to) SELECT *, 1, random() * 100, 'SELF' FROM visit;
      DELETE FROM billing.claim WHERE id IN (SELECT id FROM billing.claim ORDER BY visit, id OFFSET 150)
  - name: change a chart number
    weight: 2
    sql: |
      UPDATE "Front Desk"."Patient" SET "Chart #" = generate_chart() WHERE "Chart #" = (SELECT pick_chart())
  - name: swap two chart numbers
    weight: 2
    sql: |
      DO $$ DECLARE first_chart text := pick_chart(); second_chart text := pick_chart(); BEGIN
          UPDATE "Front Desk"."Patient" SET "Chart #" = 'swap' WHERE "Chart #" = first_chart;
          UPDATE "Front Desk"."Patient" SET "Chart #" = first_chart WHERE "Chart #" = second_chart;
          UPDATE "Front Desk"."Patient" SET "Chart #" = second_chart WHERE "Chart #" = 'swap';
      END $$
  - name: change or clear a national id
    sql: |
      UPDATE "Front Desk"."Patient" SET national_id = pick_value('N', 'n', NULL) || nextval('serial_number')
      WHERE "Chart #" = (SELECT pick_chart())
  - name: swap two logins, which changes the parent of unmodified billing users
    weight: 2
    sql: |
      DO $$ DECLARE first_login text := pick_login(); second_login text := pick_login(); BEGIN
          UPDATE "user" SET login = 'swap' WHERE login = first_login;
          UPDATE "user" SET login = first_login WHERE login = second_login;
          UPDATE "user" SET login = second_login WHERE login = 'swap';
      END $$
  - name: change only the case of a key
    weight: 2
    sql: |
      UPDATE diagnosis SET code = pick_value(upper(code), lower(code)) WHERE code = (SELECT pick_diagnosis());
  - name: take over the supervisor's login, so that a user references itself
    weight: 2
    sql: |
      DO $$ DECLARE successor record; BEGIN
          SELECT * INTO successor FROM "user" WHERE supervisor <> login ORDER BY random() LIMIT 1;
          UPDATE "user" SET login = 'swap' WHERE login = successor.supervisor;
          UPDATE "user" SET login = successor.supervisor, supervisor = successor.supervisor WHERE id = successor.id;
          UPDATE "user" SET login = successor.login WHERE login = 'swap';
      END $$
  - name: reassign a user
    weight: 2
    sql: |
      UPDATE "user" SET clinic = pick_value(pick_clinic(), pick_clinic(), NULL), supervisor = pick_login(), password_hash = md5(random()::text)
      WHERE login = (SELECT pick_login())
  - name: delete an insurer and reuse its code
    sql: |
      DO $$ DECLARE reused_code char(6) := nullif(pick_insurer(), 'SELF'); BEGIN
          DELETE FROM billing.insurer WHERE code = reused_code;
          IF FOUND THEN INSERT INTO billing.insurer VALUES (reused_code, pick_text(), random()); END IF;
      END $$
  - name: delete a patient after a rolled back delete
    sql: |
      SAVEPOINT before_delete;
      DELETE FROM "Front Desk"."Patient" WHERE "Chart #" = (SELECT pick_chart());
      ROLLBACK TO before_delete;
      DELETE FROM "Front Desk"."Patient" WHERE "Chart #" = (SELECT pick_chart())
  - name: refer a patient
    weight: 2
    sql: |
      MERGE INTO referral USING (SELECT pick_chart() AS chart, pick_clinic()::char(12) AS clinic) request
      ON referral.chart = request.chart
      WHEN MATCHED AND random() < 0.6 THEN DELETE
      WHEN MATCHED THEN UPDATE SET "to" = request.clinic
      WHEN NOT MATCHED THEN INSERT VALUES (request.chart, request.clinic, pick_value('infinity', '2020-01-01', '12020-01-01', '2021-01-01 BC', NULL)::date)
  - name: reissue a claim
    sql: UPDATE billing.claim SET id = gen_random_uuid(), amount = random() * 100 WHERE chart = (SELECT pick_chart())
  - name: write as an unprivileged role with an empty search path
    sql: |
      SET LOCAL ROLE clerk;
      SET LOCAL search_path = '';
      UPDATE billing.claim SET rowid = rowid + 1 WHERE random() < 0.02;
      RESET search_path;
      RESET ROLE
steps:
  - name: migrate values through a temporary column
    sql: |
      ALTER TABLE billing.claim ADD COLUMN new_amount numeric;
      UPDATE billing.claim SET new_amount = amount / 1.95583;
      UPDATE billing.claim SET amount = new_amount;
      ALTER TABLE billing.claim DROP COLUMN new_amount
  - name: write duplicates while a primary key is dropped
    sql: |
      ALTER TABLE billing.claim DROP CONSTRAINT claim_pkey;
      INSERT INTO billing.claim SELECT id, chart, visit, -1, amount, submitted_to FROM billing.claim;
      DELETE FROM billing.claim WHERE rowid = -1;
      ALTER TABLE billing.claim ADD PRIMARY KEY (id)
  - name: add a column with a volatile default
    sql: ALTER TABLE "Front Desk"."Patient" ADD COLUMN "Portal; --$$ %s" uuid NOT NULL DEFAULT gen_random_uuid() UNIQUE
  - name: add a NOT VALID foreign key
    sql: ALTER TABLE billing.claim ADD CONSTRAINT claim_insurer FOREIGN KEY (submitted_to) REFERENCES billing.insurer NOT VALID
  - name: rename an excluded column and a rule column
    sql: |
      ALTER TABLE billing.insurer RENAME "Rebate %" TO rebate;
      ALTER TABLE referral RENAME expires TO "Valid Until"
  - name: swap two clinic codes
    sql: |
      LOCK "Front Desk"."Patient", "user", referral IN EXCLUSIVE MODE;
      UPDATE "Clinic" SET code = 'swap' WHERE code = '007';
      UPDATE "Clinic" SET code = '007' WHERE code = '7';
      UPDATE "Clinic" SET code = '7' WHERE code = 'swap'
  - name: move a table behind a compatibility view
    sql: |
      ALTER TABLE diagnosis RENAME TO "ICD-10";
      ALTER TABLE "ICD-10" SET SCHEMA billing;
      CREATE VIEW diagnosis AS SELECT * FROM billing."ICD-10"
  - name: restore the column names
    sql: |
      ALTER TABLE billing.insurer RENAME rebate TO "Rebate %";
      ALTER TABLE referral RENAME "Valid Until" TO expires
  - name: select by family
    rules: rules-by-family.yaml
  - name: retype a primary key and an amount
    sql: ALTER TABLE billing.claim ALTER id TYPE text USING upper(id::text), ALTER amount TYPE numeric(20, 4)
  - name: swap two column names
    sql: |
      ALTER TABLE billing."ICD-10" RENAME code TO swap;
      ALTER TABLE billing."ICD-10" RENAME "desc" TO code;
      ALTER TABLE billing."ICD-10" RENAME swap TO "desc"
  - name: select by clinic
    rules: rules.yaml
  - name: drop two foreign keys
    sql: |
      ALTER TABLE "Front Desk"."Visit.Log" DROP CONSTRAINT visit_physician;
      ALTER TABLE billing.claim DROP CONSTRAINT claim_insurer
  - name: restore the moved table
    sql: |
      DROP VIEW diagnosis;
      ALTER TABLE billing."ICD-10" SET SCHEMA public;
      ALTER TABLE "ICD-10" RENAME TO diagnosis;
      ALTER TABLE diagnosis RENAME code TO swap;
      ALTER TABLE diagnosis RENAME "desc" TO code;
      ALTER TABLE diagnosis RENAME swap TO "desc"
  - name: drop a column between two writes
    sql: |
      LOCK "Front Desk"."Patient";
      UPDATE "Front Desk"."Patient" SET "Known ""As""" = pick_text() WHERE random() < 0.2;
      ALTER TABLE "Front Desk"."Patient" DROP COLUMN "Portal; --$$ %s";
      UPDATE "Front Desk"."Patient" SET "Known ""As""" = pick_text() WHERE random() < 0.2
  - name: restore the types and the foreign key
    sql: |
      ALTER TABLE "Front Desk"."Visit.Log" ADD CONSTRAINT visit_physician
          FOREIGN KEY (physician) REFERENCES "user" (login) ON UPDATE CASCADE ON DELETE SET NULL;
      ALTER TABLE billing.claim ALTER id TYPE uuid USING id::uuid, ALTER amount TYPE numeric(9, 2)
repeat_steps: true
