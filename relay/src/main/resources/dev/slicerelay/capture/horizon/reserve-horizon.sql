UPDATE slicerelay.installation SET reserved_until = clock_timestamp() + interval '2 seconds'
