-- Parameters: the epochs and the creation times of positions.
INSERT INTO slicerelay.lost_lineage
SELECT epoch_id >> 32, min(created_micros) <= slicerelay.get_superseded_micros()
FROM unnest(?::bigint[], ?::bigint[]) input(epoch_id, created_micros)
WHERE epoch_id >> 32 NOT IN (SELECT id >> 32 FROM slicerelay.epoch)
GROUP BY 1 ORDER BY 1
ON CONFLICT (lineage) DO NOTHING
