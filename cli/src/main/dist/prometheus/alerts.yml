# Example rules. docs/monitoring.md says what to do about each alert.
# Every relay exports the metrics of the whole fleet, so the rules aggregate over instances.
groups:
  - name: slicerelay
    rules:
      - alert: SlicerelayNoReadyRelay
        expr: absent(slicerelay_relay_ready == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No relay is ready, so offices receive nothing"}
      - alert: SlicerelayDeliveryPaused
        expr: max(slicerelay_capture_blocked) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Delivery is paused; slicerelay status names the fix"}
      - alert: SlicerelayForeignHistory
        expr: count(max by (office) (slicerelay_office_state{state="foreign_history"})) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} offices have changes that the source has lost"}
      - alert: SlicerelayRelayNotReady
        expr: slicerelay_relay_ready == 0 or up{job="slicerelay"} == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Relay {{ $labels.instance }} is down or not ready"}
      - alert: SlicerelayOfficeLagging
        expr: >-
          max by (office) (slicerelay_office_lag_seconds) > 60
          unless on (office) slicerelay_office_state{state=~"revoked|paused"}
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Office {{ $labels.office }} is {{ $value | humanizeDuration }} behind"}
      - alert: SlicerelayOfficePaused
        expr: >-
          max by (office) (slicerelay_office_state{state="paused"}) == 1
          unless on () max(slicerelay_capture_blocked) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Office {{ $labels.office }} is paused until slicerelay resume"}
      - alert: SlicerelayRowCountCollapsed
        expr: >-
          max by (office) (slicerelay_office_rows)
          < 0.5 * max by (office) (max_over_time(slicerelay_office_rows[1h]))
          unless on (office) slicerelay_office_state{state="revoked"}
        labels: {severity: critical}
        annotations: {summary: "Office {{ $labels.office }} has lost over half of its rows within an hour"}
      # A fleet of more than 2,000 devices exports no earlier row count of a healthy one.
      - alert: SlicerelayRowCountsCollapsed
        expr: max(slicerelay_collapsed_offices) > 0 and on () sum(max by (state) (slicerelay_offices)) > 2000
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} offices have lost over half of their rows within an hour"}
      - alert: SlicerelayOfficeFailing
        expr: max by (office) (slicerelay_office_state{state="failing"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Office {{ $labels.office }} cannot apply its deliveries"}
      - alert: SlicerelayOfficeDuplicated
        expr: max by (office) (slicerelay_office_state{state="duplicated"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Several processes use the id of office {{ $labels.office }}"}
      - alert: SlicerelayRowsParked
        expr: max by (office) (slicerelay_office_exception_rows{state="parked"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Office {{ $labels.office }} refuses {{ $value }} rows"}
      - alert: SlicerelayRowsHeld
        expr: max by (office) (slicerelay_office_exception_rows{state="held"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} rows wait for a parent at office {{ $labels.office }}"}
      - alert: SlicerelayRowsRetained
        expr: max by (office) (slicerelay_office_exception_rows{state="retained"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Office {{ $labels.office }} keeps {{ $value }} rows that have left its slice"}
      - alert: SlicerelayRowsRepaired
        expr: max by (office) (increase(slicerelay_office_repaired_rows[1h])) > 0
        labels: {severity: info}
        annotations: {summary: "Replicated rows were changed locally at office {{ $labels.office }}"}
      - alert: SlicerelayJournalLarge
        expr: max(slicerelay_journal_bytes) > 20 * 1024 ^ 3
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The journal occupies {{ $value | humanize1024 }}B in the source"}
      - alert: SlicerelayLongTransaction
        expr: max(slicerelay_oldest_transaction_seconds) > 3600
        labels: {severity: warning}
        annotations: {summary: "A source transaction has been open for {{ $value | humanizeDuration }}"}
      - alert: SlicerelayTableAwaitsInit
        expr: max(slicerelay_warnings{kind="table_awaits_init"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} referenced tables reach no office until slicerelay init is run"}
      - alert: SlicerelayStatusWarning
        expr: max by (kind) (slicerelay_warnings{kind!~"table_awaits_init|numeric_blob"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "slicerelay status shows a warning of the kind {{ $labels.kind }}"}
      - alert: SlicerelayNumericBlob
        expr: max(slicerelay_warnings{kind="numeric_blob"}) > 0
        for: 5m
        labels: {severity: info}
        annotations: {summary: "SQLite offices store numeric values as BLOBs; slicerelay status names the columns"}
