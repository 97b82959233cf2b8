CREATE OR REPLACE FUNCTION _slicerelay_notify() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NOTIFY _slicerelay_write;
    RETURN NULL;
END
$$
