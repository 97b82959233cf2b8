SELECT list_id, count(*) FROM slicerelay.exception_page WHERE relay = ? GROUP BY list_id
