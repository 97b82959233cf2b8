-- The recent horizons that have changed many rows of some office, and the deliveries of many rows. See MoveRecorder.
CREATE TABLE IF NOT EXISTS slicerelay.move (
    horizon bigint PRIMARY KEY,
    created_micros bigint NOT NULL,
    office_count integer NOT NULL,
    -- The sum of the changed rows of those offices.
    row_count bigint NOT NULL,
    report text NOT NULL
);

-- office_id is the key of a device. The delivery has led from from_horizon to to_horizon.
CREATE TABLE IF NOT EXISTS slicerelay.large_delivery (
    office_id text,
    to_horizon bigint,
    from_horizon bigint NOT NULL,
    relay text NOT NULL,
    report text NOT NULL,
    PRIMARY KEY (office_id, to_horizon)
);
