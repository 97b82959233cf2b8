-- The body of a DO block that runs a statement once for each row of a cursor, and opens a cursor on the refusals.
#variable_conflict use_column
DECLARE
    _slicerelay_rows refcursor := '_slicerelay_rows';
    _slicerelay_refusals refcursor := '_slicerelay_refusals';
    _slicerelay_row record;
    _slicerelay_messages text[] := '{}';
    _slicerelay_conflicts boolean[] := '{}';
    _slicerelay_index integer := 0;
BEGIN
    LOOP
        FETCH _slicerelay_rows INTO _slicerelay_row;
        EXIT WHEN NOT FOUND;
        _slicerelay_index := _slicerelay_index + 1;
        _slicerelay_messages[_slicerelay_index] := NULL;
        _slicerelay_conflicts[_slicerelay_index] := false;
        BEGIN
            %s;
        EXCEPTION
            WHEN check_violation OR not_null_violation OR data_exception OR raise_exception THEN
                _slicerelay_messages[_slicerelay_index] := left(SQLERRM, 1000);
            WHEN unique_violation OR exclusion_violation THEN
                _slicerelay_messages[_slicerelay_index] := left(SQLERRM, 1000);
                _slicerelay_conflicts[_slicerelay_index] := true;
            WHEN integrity_constraint_violation THEN
                NULL;
        END;
    END LOOP;
    OPEN _slicerelay_refusals FOR SELECT * FROM unnest(_slicerelay_messages, _slicerelay_conflicts);
END
