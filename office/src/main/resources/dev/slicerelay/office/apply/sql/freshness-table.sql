-- Separate from _slicerelay_state, whose row version identifies the last delivery. SQLite stores the time as ISO 8601 text.
CREATE TABLE _slicerelay_freshness (
    id INTEGER PRIMARY KEY CHECK (id = 1),
    current_at TIMESTAMPTZ
);

INSERT INTO _slicerelay_freshness VALUES (1, NULL)
