-- Every relay finds the same moves. Only a restored source has another horizon with the same number.
INSERT INTO slicerelay.move VALUES (?, ?, ?, ?, ?)
ON CONFLICT (horizon) DO UPDATE SET (created_micros, office_count, row_count, report)
    = (excluded.created_micros, excluded.office_count, excluded.row_count, excluded.report)
WHERE move.created_micros <> excluded.created_micros
