DELETE FROM slicerelay.credential WHERE office_id = ?
