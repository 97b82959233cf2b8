UPDATE slicerelay_outbox_entry AS e
SET receipt_number = r.number, state = r.state, reason = r.reason, result = r.result, lost_micros = NULL,
    settled_source_id = s.source_id, settled_epoch = s.epoch, settled_horizon = s.horizon, settled_micros = s.created_micros
FROM _slicerelay_outbox_receipt r, _slicerelay_state s
WHERE r.nonce = e.nonce AND e.sequence IN (%s)
