PRAGMA synchronous = OFF;

PRAGMA cache_size = -2048;

CREATE TABLE change (
    id INTEGER PRIMARY KEY,
    table_index INTEGER NOT NULL,
    row_key BLOB NOT NULL,
    phase INTEGER NOT NULL,
    state TEXT NOT NULL,
    definite INTEGER NOT NULL,
    -- Unlike a hash or row_key, a label keeps rows with consecutive keys on the same index page.
    label TEXT NOT NULL,
    blocker TEXT,
    -- The hash of this change, and that of its row in the exception table, or NULL if it is not there.
    hash INTEGER NOT NULL,
    saved_hash INTEGER,
    reason TEXT NOT NULL,
    image BLOB,
    stored_image BLOB
);

CREATE INDEX change_phase ON change (phase, table_index);

CREATE INDEX change_label ON change (label);

CREATE INDEX change_blocker ON change (blocker) WHERE blocker IS NOT NULL;

-- The referenced values in the image of each pending insert or update.
CREATE TABLE provision (change_id INTEGER, value BLOB, PRIMARY KEY (change_id, value)) WITHOUT ROWID;

CREATE INDEX provision_value ON provision (value);

-- The values on which each change of the active group depends.
CREATE TABLE dependency (value BLOB, change_id INTEGER, PRIMARY KEY (value, change_id)) WITHOUT ROWID;

-- The indexes of CaseFoldedSearch: for each case-folded value of a table, one row that has it.
CREATE TABLE folded_value (index_id INTEGER, value BLOB, row_key BLOB NOT NULL, PRIMARY KEY (index_id, value)) WITHOUT ROWID;

-- The rows that the current transaction has inserted without one of their saved local values.
CREATE TABLE unrestored_row (table_index INTEGER, row_key BLOB, PRIMARY KEY (table_index, row_key)) WITHOUT ROWID;

-- The changes to delete from the exception table.
CREATE TABLE removal (change_id INTEGER PRIMARY KEY, table_index INTEGER NOT NULL);

CREATE TABLE state_count (state TEXT PRIMARY KEY, change_count INTEGER NOT NULL) WITHOUT ROWID;

INSERT INTO state_count VALUES ('PARKED', 0), ('HELD', 0), ('RETAINED', 0);

CREATE TRIGGER change_inserted AFTER INSERT ON change BEGIN
    UPDATE state_count SET change_count = change_count + 1 WHERE state = new.state;
END;

CREATE TRIGGER change_updated AFTER UPDATE OF state ON change WHEN old.state <> new.state BEGIN
    UPDATE state_count SET change_count = change_count + (state = new.state) - (state = old.state);
END;

CREATE TRIGGER change_deleted AFTER DELETE ON change BEGIN
    UPDATE state_count SET change_count = change_count - 1 WHERE state = old.state;
    DELETE FROM provision WHERE change_id = old.id;
    INSERT INTO removal SELECT old.id, old.table_index WHERE old.saved_hash IS NOT NULL;
END;
