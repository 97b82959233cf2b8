-- A lost write keeps its outcome until the delivery that removes its rows changes the position.
{create_view} slicerelay_outbox AS
SELECT e.write_id, e.operations,
    coalesce((SELECT r.state FROM _slicerelay_outbox_receipt r WHERE r.nonce = e.nonce),
        CASE WHEN {is_settled} THEN e.state ELSE 'pending' END) AS state,
    CASE WHEN {has_receipt} THEN (SELECT r.reason FROM _slicerelay_outbox_receipt r WHERE r.nonce = e.nonce)
        WHEN {is_settled} THEN e.reason END AS reason,
    CASE WHEN {has_receipt} THEN (SELECT r.result FROM _slicerelay_outbox_receipt r WHERE r.nonce = e.nonce)
        WHEN {is_settled} THEN e.result END AS result,
    e.sequence, e.created_at
FROM slicerelay_outbox_entry e
WHERE coalesce((SELECT r.state FROM _slicerelay_outbox_receipt r WHERE r.nonce = e.nonce), e.state, '') <> 'discarded';

{create_view} _slicerelay_outbox_pending AS
SELECT e.* FROM slicerelay_outbox_entry e
WHERE e.receipt_number IS NULL AND NOT {is_settled} AND NOT {has_receipt}
