-- Bit n - 1 of a mask is set if office n holds the list.
CREATE FUNCTION compute_office_mask(list bigint) RETURNS varbit LANGUAGE sql STABLE AS $$
    SELECT string_agg((office.id IN (SELECT office_id FROM office_price_list WHERE price_list_id = list))::int::text,
        '' ORDER BY office.id)::varbit
    FROM office
$$;

ALTER TABLE price_list ADD office_mask varbit;
UPDATE price_list SET office_mask = compute_office_mask(id);
ALTER TABLE price_list REPLICA IDENTITY FULL;
ALTER TABLE office_price_list REPLICA IDENTITY FULL;

CREATE TABLE price_id_range AS SELECT price_list_id, min(id) AS first_id, max(id) AS last_id FROM price GROUP BY 1;

-- Unassigns the list from those of offices that hold it, and assigns it to the others. Returns the number of offices.
CREATE FUNCTION toggle_offices(list bigint, offices bigint[]) RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
    mask varbit;
    ids price_id_range := (SELECT r FROM price_id_range r WHERE price_list_id = list);
BEGIN
    PERFORM FROM price_list WHERE id = list FOR NO KEY UPDATE;
    WITH removed AS (
        DELETE FROM office_price_list WHERE price_list_id = list AND office_id = ANY (offices) RETURNING office_id)
    INSERT INTO office_price_list
    SELECT nextval('assignment_id'), office, list, current_date
    FROM unnest(offices) office WHERE office NOT IN (TABLE removed);
    UPDATE price_list SET office_mask = compute_office_mask(id) WHERE id = list RETURNING office_mask INTO mask;
    -- A scan of the primary key locks prices in the same order as the load does, so the two cannot deadlock.
    UPDATE price SET office_mask = mask WHERE id BETWEEN ids.first_id AND ids.last_id;
    RETURN cardinality(offices);
END $$;
