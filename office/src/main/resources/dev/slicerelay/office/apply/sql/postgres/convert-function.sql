-- A cast that returns NULL for a value that the new type cannot hold.
CREATE FUNCTION _slicerelay_convert(value anyelement) RETURNS {type} LANGUAGE plpgsql STRICT AS $$
DECLARE
    result {type};
BEGIN
    result := CAST(CAST(value AS {intermediate}) AS {type});
    RETURN CASE WHEN {truncated} THEN NULL ELSE result END;
EXCEPTION WHEN data_exception OR feature_not_supported OR syntax_error OR cannot_coerce THEN
    RETURN NULL;
END
$$
