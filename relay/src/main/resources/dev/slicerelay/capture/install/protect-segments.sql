SELECT slicerelay.protect_segments()
