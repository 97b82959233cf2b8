-- A cast that returns NULL for a value that the new type cannot hold.
CREATE FUNCTION _slicerelay_convert(value anyelement) RETURNS {type} LANGUAGE plpgsql STRICT AS $$
BEGIN
    RETURN CAST(CAST(value AS {intermediate}) AS {type});
EXCEPTION WHEN data_exception OR feature_not_supported OR syntax_error THEN
    RETURN NULL;
END
$$
