-- Parameters: the devices, the number up to which each has stored its receipts, and how many of the newest stay nevertheless.
DELETE FROM slicerelay.receipt WHERE ctid = ANY (ARRAY(
    SELECT settled.ctid FROM unnest(?::text[], ?::text[], ?::bigint[]) d(office_id, device, number), LATERAL (
        SELECT ctid FROM slicerelay.receipt r
        WHERE r.office_id = d.office_id AND r.device = d.device AND r.number <= d.number AND r.number <= (
            SELECT number FROM slicerelay.receipt newest WHERE newest.office_id = d.office_id AND newest.device = d.device
            ORDER BY number DESC OFFSET ? LIMIT 1)
        FOR UPDATE SKIP LOCKED
    ) settled))
