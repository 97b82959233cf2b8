UPDATE slicerelay.control_head SET installation_id = DEFAULT;
DELETE FROM slicerelay.control_batch;
DELETE FROM slicerelay.control_entry WHERE kind NOT IN ('office', 'pause', 'rules')
