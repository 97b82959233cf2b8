-- Four statements, which the driver sends together. Each takes a new snapshot.
-- Format arguments: the query of a range of horizons, and that of the records between the snapshots of "earlier" and "later".
-- Parameters: the range; the range and the limits in bytes and in rows; the range again.
%1$s;

WITH horizons AS MATERIALIZED (
    SELECT ARRAY(SELECT snapshot FROM slicerelay.horizon WHERE number BETWEEN ? AND ? ORDER BY number) AS snapshots
), earlier AS (
    SELECT snapshots[:cardinality(snapshots) - 1] FROM horizons
), later AS (
    SELECT snapshots[2:] FROM horizons
), record AS (
%2$s
), limited AS (
    SELECT *, sum(coalesce(octet_length(old_row), 0) + coalesce(octet_length(new_row), 0))
        OVER (ROWS UNBOUNDED PRECEDING) <= ? AS fits
    FROM record LIMIT ?
)
SELECT fits, index, xid, relation, CASE WHEN fits THEN old_row END, CASE WHEN fits THEN new_row END FROM limited;

-- TRUNCATE is not MVCC-safe, so only a snapshot taken after the read shows that the read missed nothing.
SELECT slicerelay.verify_journal();

%1$s
