# promtool test rules deploy/monitoring/alerts-test.yaml
rule_files: [alerts.yaml]
tests:
  - name: a takeover, a single failed upload and a broker without a WAL raise no alert
    interval: 1m
    input_series:
      - {series: 'tidelog_controller_leader{instance="c0"}', values: 1x30}
      - {series: 'tidelog_controller_leader{instance="c1"}', values: 0x30}
      - {series: tidelog_controller_unavailable_partitions, values: 0x8 333 0x20}
      - {series: tidelog_controller_fenced_brokers_total, values: 0x8 1x21}
      - {series: tidelog_controller_wals_without_standby, values: 1x30}
      - {series: tidelog_controller_active_brokers, values: 1x30}
      - {series: tidelog_log_wal_used_bytes, values: 10x30}
      - {series: tidelog_log_wal_capacity_bytes, values: 0x30}
      - {series: 'tidelog_log_events_total{event="flush_failed"}', values: 0x8 1x21}
      - {series: 'tidelog_log_events_total{event="flush_committed"}', values: 0+2x30}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])', eval_time: 30m, exp_samples: []}

  - name: an object store outage fails the uploads and then fills the WAL
    interval: 1m
    input_series:
      - {series: tidelog_controller_leader, values: 1x30}
      - {series: tidelog_log_wal_used_bytes, values: 0+5x20}
      - {series: tidelog_log_wal_capacity_bytes, values: 100x20}
      - {series: 'tidelog_log_events_total{event="flush_failed"}', values: 0+1x20}
      - {series: 'tidelog_log_events_total{event="flush_committed"}', values: 7x20}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TidelogUploadsFailing"}', value: 1}
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TidelogUploadsFailing"}', value: 1}
          - {labels: '{alertname="TidelogWalNearlyFull"}', value: 1}

  - name: controllers that export nothing count as having no leader
    interval: 1m
    input_series:
      - {series: 'up{job="tidelog", role="controller"}', values: 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TidelogNoControllerLeader"}', value: 1}
          - {labels: '{alertname="TidelogNodeDown"}', value: 1}
