# For promtool test rules: each alert fires on a peer that has its trouble, and none on a peer that is well.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="harborline", instance="ill"}', values: 0x1600}
      - {series: 'harborline_spaces_without_majority{instance="ill"}', values: 1x1600}
      - {series: 'harborline_spaces_full{instance="ill"}', values: 1x1600}
      - {series: 'harborline_damaged_documents{instance="ill"}', values: 1x1600}
      - {series: 'harborline_directory_live_peers{instance="ill"}', values: 1x1600}
      - {series: 'harborline_directory_peers{instance="ill"}', values: 10x1600}
      - {series: 'harborline_spaces_short_of_copies{instance="ill"}', values: 1x1600}
      - {series: 'harborline_spaces_released{instance="ill"}', values: 1x1600}
      - {series: 'harborline_spaces_handing_over{instance="ill"}', values: 1x1600}
      - {series: 'harborline_uplink_use_ratio{instance="ill"}', values: 1x1600}
      - {series: 'harborline_uplink_queue_seconds{instance="ill"}', values: 1x1600}
      - {series: 'harborline_uplink_wait_seconds_bucket{instance="ill", le="0.256"}', values: 0+1x1600}
      - {series: 'harborline_uplink_wait_seconds_bucket{instance="ill", le="0.512"}', values: 0+2x1600}
      - {series: 'harborline_uplink_wait_seconds_bucket{instance="ill", le="+Inf"}', values: 0+2x1600}
      - {series: 'harborline_receipt_seconds_bucket{instance="ill", le="0.256"}', values: 0+1x1600}
      - {series: 'harborline_receipt_seconds_bucket{instance="ill", le="0.512"}', values: 0+2x1600}
      - {series: 'harborline_receipt_seconds_bucket{instance="ill", le="+Inf"}', values: 0+2x1600}

      - {series: 'up{job="harborline", instance="well"}', values: 1x1600}
      - {series: 'harborline_spaces_without_majority{instance="well"}', values: 0x1597 1 1 1}
      - {series: 'harborline_spaces_short_of_copies{instance="well"}', values: 0x100 1x1500}
      - {series: 'harborline_directory_live_peers{instance="well"}', values: 9x1600}
      - {series: 'harborline_directory_peers{instance="well"}', values: 10x1600}
      - {series: 'harborline_uplink_use_ratio{instance="well"}', values: 0.5x1600}
      - {series: 'harborline_uplink_queue_seconds{instance="well"}', values: 0.05x1600}
      - {series: 'harborline_uplink_wait_seconds_bucket{instance="well", le="0.256"}', values: 0+99x1600}
      - {series: 'harborline_uplink_wait_seconds_bucket{instance="well", le="+Inf"}', values: 0+100x1600}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 1600m
        exp_samples:
          - {labels: '{instance="ill"}', value: 12}
