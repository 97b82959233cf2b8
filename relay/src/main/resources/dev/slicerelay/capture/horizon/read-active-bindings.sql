SELECT coalesce(active_bindings, bindings) FROM slicerelay.installation
