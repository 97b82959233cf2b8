-- Records whether offices have a row at one horizon. A relay that is behind another, or on another history, changes nothing.
-- An absence that was long enough to suspend a token outlasts the return of the row.
UPDATE slicerelay.credential c
SET office_exists = office.has_row,
    observed_horizon = h.number,
    absent_since = CASE
        WHEN NOT office.has_row THEN coalesce(c.absent_since, h.created_at)
        WHEN slicerelay.is_suspended(c.office_exists, c.absent_since) THEN c.absent_since END
FROM unnest(?::text[], ?::boolean[]) AS office (id, has_row), slicerelay.horizon h
WHERE h.number = ? AND h.epoch = ?
    AND c.office_id = office.id AND c.office_exists <> office.has_row AND c.observed_horizon <= h.number
