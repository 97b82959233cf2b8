#!/bin/bash
# Compares capture formats on the scratch database that PGHOST, PGPORT, PGUSER and PGDATABASE name.
# Usage: capture-format.sh POSTMASTER_PID
set -eu
postmaster=$1
pinned="SET DateStyle='ISO' SET TimeZone='UTC' SET IntervalStyle='postgres' SET extra_float_digits=3 SET bytea_output='hex' SET lc_monetary='C' SET search_path=pg_catalog"
images="INSERT INTO public.journal VALUES (pg_current_xact_id(), TG_RELID, OLD::text, NEW::text);"
header="RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER"
psql -q <<SQL
CREATE TABLE journal (xid xid8, relation oid, old_row text, new_row text);
CREATE INDEX ON journal (xid);
CREATE FUNCTION keys() $header AS 'BEGIN INSERT INTO public.journal VALUES (pg_current_xact_id(), TG_RELID, OLD.id::text, NEW.id::text); RETURN NULL; END';
CREATE FUNCTION unpinned() $header AS 'BEGIN $images RETURN NULL; END';
CREATE FUNCTION pinned() $header $pinned AS 'BEGIN $images RETURN NULL; END';
CREATE FUNCTION checked() $header AS \$\$BEGIN
  IF starts_with(current_setting('DateStyle'), 'ISO') AND current_setting('extra_float_digits')::int > 0 THEN $images END IF;
  RETURN NULL; END\$\$;
SQL
read_cpu_ticks() { awk '{print $16 + $17}' "/proc/$postmaster/stat"; }
for round in 1 2 3; do for variant in none keys unpinned checked pinned; do
  psql -q <<SQL
SET client_min_messages = warning;
DROP TABLE IF EXISTS price; TRUNCATE journal;
CREATE TABLE price WITH (fillfactor = 80) AS SELECT i::bigint id, i % 2000 list_id, i * 7 product_id, (random() * 1000)::numeric(12,2) amount,
  'EUR'::text currency, i % 10 quantity, current_date valid_from, now() updated_at FROM generate_series(1, 300000) i;
ALTER TABLE price ADD PRIMARY KEY (id); VACUUM ANALYZE price;
SQL
  [ $variant = none ] || psql -qc "CREATE TRIGGER capture AFTER UPDATE ON price FOR EACH ROW EXECUTE FUNCTION $variant()"
  sleep 0.2; ticks=$(read_cpu_ticks)
  output=$(printf '%s\n' '\set id random(1, 300000)' 'UPDATE price SET amount = amount + 1 WHERE id = :id' | pgbench -n -M prepared -c 192 -j 4 -T 5 -f -)
  sleep 0.5; ticks=$(($(read_cpu_ticks) - ticks))
  count=$(sed -n 's/.*actually processed: //p' <<<"$output")
  psql -qc 'TRUNCATE journal'
  bulk=$(psql -qc '\timing' -c 'UPDATE price SET amount = amount + 1' | awk '{print $2}')
  query='COPY journal TO STDOUT (FORMAT binary)'
  [ $variant != keys ] || query='CREATE TABLE batch AS SELECT k.id, p::text FROM (SELECT old_row::bigint id FROM journal UNION SELECT new_row::bigint FROM journal) k LEFT JOIN price p USING (id); COPY batch TO STDOUT (FORMAT binary); DROP TABLE batch'
  horizon=$(psql -q -o /dev/null -c '\timing' -c "$query" | awk '{print $2}')
  echo "$round $variant tps=$(awk '/^tps/ {print int($3)}' <<<"$output") cpu_us=$((ticks * 10000 / count)) bulk_ms=$bulk horizon_ms=$horizon"
done; done
