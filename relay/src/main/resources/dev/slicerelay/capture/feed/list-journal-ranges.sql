SELECT segment, generate_series(0, page_count - 1, ?) FROM slicerelay.segment_size
