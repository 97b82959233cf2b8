(SELECT CASE WHEN jsonb_typeof(target) <> 'object' THEN target #>> '{}' END
    FROM slicerelay_outbox w, LATERAL (SELECT coalesce(
        _slicerelay_parse(w.result, NULL::jsonb) #> ARRAY[m.value ->> 'from', m.value ->> 'column'],
        _slicerelay_parse(w.operations, NULL::jsonb) #> ARRAY[m.value ->> 'from', 'values', m.value ->> 'column']) OFFSET 0) t (target)
    WHERE w.write_id = coalesce(m.value ->> 'write_id', o.write_id))
