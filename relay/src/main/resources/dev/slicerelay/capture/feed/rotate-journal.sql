SELECT slicerelay.rotate_journal(? * interval '1 millisecond')
