CREATE TRIGGER fault_test_stock_insert AFTER INSERT ON fault_test_stock_part BEGIN
    INSERT INTO fault_test_stock_mirror VALUES (NEW.id, NEW.amount);
END;
CREATE TRIGGER fault_test_stock_delete AFTER DELETE ON fault_test_stock_part BEGIN
    DELETE FROM fault_test_stock_mirror WHERE id = OLD.id;
END;
