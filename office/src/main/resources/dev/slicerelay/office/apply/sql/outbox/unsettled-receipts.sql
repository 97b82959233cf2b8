-- Until the position changes, the receipt of a lost write is that of the lost history.
SELECT e.sequence FROM _slicerelay_outbox_receipt r CROSS JOIN slicerelay_outbox_entry e
WHERE e.nonce = r.nonce AND e.receipt_number IS DISTINCT FROM r.number
    AND e.lost_micros IS DISTINCT FROM (SELECT created_micros FROM _slicerelay_state)
