UPDATE slicerelay.installation SET reserved_until = NULL
