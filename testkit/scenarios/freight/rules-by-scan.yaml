offices: terminal
rules:
  - {table: scan, office_column: terminal_id, where: "location LIKE 'gate\\_%' OR weight BETWEEN 10 AND 40.5"}
  - {table: shipment, parent_of: scan, where: "state <> 'void'"}
  - {table: scan, child_of: shipment, where: "year >= 2006"}
  - {table: tariff_band, all_offices: true, where: "max_weight > 0.1 AND price < 5000000000"}
  - {table: dock_queue, office_column: terminal_id, where: "\"position\" < 3"}
  - {table: exchange_rate, all_offices: true, where: "valid_from < '2006-01-03 00:00:00+05:30'"}
