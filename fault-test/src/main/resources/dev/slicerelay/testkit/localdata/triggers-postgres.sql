CREATE FUNCTION fault_test_stock_copy() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM public.fault_test_stock_mirror WHERE id = OLD.id;
    INSERT INTO public.fault_test_stock_mirror SELECT NEW.id, NEW.amount WHERE TG_OP <> 'DELETE';
    RETURN NULL;
END $$;
CREATE TRIGGER fault_test_stock_copy AFTER INSERT OR UPDATE OR DELETE ON fault_test_stock_part
    FOR EACH ROW EXECUTE FUNCTION fault_test_stock_copy();
