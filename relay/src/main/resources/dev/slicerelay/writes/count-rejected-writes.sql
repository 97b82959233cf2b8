SELECT office_id, device, count(*) FROM slicerelay.rejected_write GROUP BY office_id, device
