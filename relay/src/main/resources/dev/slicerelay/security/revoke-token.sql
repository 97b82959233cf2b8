DELETE FROM slicerelay.credential WHERE id = ?
