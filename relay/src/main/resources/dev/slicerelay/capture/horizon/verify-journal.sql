SELECT slicerelay.verify_journal()
