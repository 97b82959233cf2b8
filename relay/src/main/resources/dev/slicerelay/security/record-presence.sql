-- Records whether offices have a row at one horizon. A relay that is behind another, or on another history, changes nothing.
-- An absence that was long enough to suspend a token outlasts the return of the row. So does any other, unless the row that returns
-- is known to equal the deleted one. A row_hash of 0 is unknown, and a token without an absent_row_hash accepts any row.
UPDATE slicerelay.credential c
SET office_exists = office.has_row,
    observed_horizon = h.number,
    absent_row_hash = CASE WHEN NOT office.has_row THEN office.row_hash END,
    absent_since = CASE
        WHEN NOT office.has_row THEN coalesce(c.absent_since, h.created_at)
        WHEN slicerelay.is_suspended(c.office_exists, c.absent_since) THEN c.absent_since
        WHEN c.absent_row_hash = 0 OR c.absent_row_hash <> office.row_hash THEN c.absent_since END
FROM unnest(?::text[], ?::boolean[], ?::bigint[]) AS office (id, has_row, row_hash), slicerelay.horizon h
WHERE h.number = ? AND h.epoch = ?
    AND c.office_id = office.id AND c.office_exists <> office.has_row AND c.observed_horizon <= h.number
