CREATE TRIGGER _slicerelay_notify AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s FOR EACH STATEMENT
WHEN (current_setting('slicerelay.applying', true) IS DISTINCT FROM 'on')
EXECUTE FUNCTION _slicerelay_notify()
