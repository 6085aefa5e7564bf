# Prometheus alert rules for a community peer. Name this file under rule_files, and scrape the peer as the job "harborline".
groups:
  - name: harborline
    rules:
      - alert: HarborlineDown
        expr: up{job="harborline"} == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The peer does not answer. Start it again.
      - alert: HarborlineUnreachable
        expr: harborline_unreachable > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Other community peers cannot dial this one. See harborline status, and check the firewall.
      - alert: HarborlineWithoutMajority
        expr: harborline_spaces_without_majority > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Spaces have too few hosts in reach, so their delivery has paused. See harborline network health.
      - alert: HarborlineFull
        expr: harborline_spaces_full > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The disk or a quota is full, so the peer refuses writes.
      - alert: HarborlineDamaged
        expr: harborline_damaged_documents > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: The store has damaged documents. Run harborline verify, and check the disk.
      - alert: HarborlineCutOff
        expr: harborline_directory_live_peers < harborline_directory_peers / 2
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Most community peers seem down. Check this machine's network.
      - alert: HarborlineShortOfCopies
        expr: harborline_spaces_short_of_copies > 0
        for: 26h
        labels: {severity: warning}
        annotations:
          summary: Spaces have lacked a copy for longer than a repair takes. See harborline status.
      - alert: HarborlineReleased
        expr: harborline_spaces_released > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Spaces are served without a majority, so no removal can be confirmed. Ask an owner to abandon the lost hosts.
      - alert: HarborlineHandOverStuck
        expr: harborline_spaces_handing_over > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Spaces have dismissed this peer and still need it. Keep it on, and see harborline status.
      - alert: HarborlineUplinkFull
        expr: avg_over_time(harborline_uplink_use_ratio[10m]) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The uplink is full.
      - alert: HarborlineSlowUplink
        expr: histogram_quantile(0.9, rate(harborline_uplink_wait_seconds_bucket[5m])) > 0.256
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: New writes wait long for the uplink, so delivery is slow.
      - alert: HarborlineUplinkQueue
        expr: avg_over_time(harborline_uplink_queue_seconds[5m]) > 0.256
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: What the peer sends waits in a queue on its way out, so delivery is slow.
      - alert: HarborlineSlowReceipts
        expr: histogram_quantile(0.9, rate(harborline_receipt_seconds_bucket[5m])) > 0.256
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Receipts wait long for the disk, so saving is slow.
