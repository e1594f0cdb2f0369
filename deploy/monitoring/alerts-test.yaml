# promtool test rules deploy/monitoring/alerts-test.yaml
rule_files: [alerts.yaml]
tests:
  - name: a takeover and a lone broker without a standby raise no alert
    interval: 1m
    input_series:
      - {series: 'tidelog_cluster_problems{kind="PARTITIONS_UNAVAILABLE", severity="critical"}', values: 0x8 1 0x21}
      - {series: tidelog_controller_fenced_brokers_total, values: 0x8 1x21}
      - {series: tidelog_controller_wals_without_standby, values: 1x30}
      - {series: tidelog_controller_active_brokers, values: 1x30}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])', eval_time: 30m, exp_samples: []}

  - name: a lasting problem that two controllers report raises one alert with its severity
    interval: 1m
    input_series:
      - {series: 'tidelog_cluster_problems{instance="c0", kind="UPLOADS_FAILING", severity="critical"}', values: 1x10}
      - {series: 'tidelog_cluster_problems{instance="c1", kind="UPLOADS_FAILING", severity="critical"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TidelogProblem", severity="critical"}', value: 1}

  - name: controllers that export nothing raise an alert
    interval: 1m
    input_series:
      - {series: 'up{job="tidelog", role="controller"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TidelogProblemsUnknown"}', value: 1}
          - {labels: '{alertname="TidelogNodeDown"}', value: 1}

  - name: a volume that pauses 300 ms of each second is named, and a group that starts is not
    interval: 1m
    input_series:
      - {series: 'tidelog_cluster_problems{kind="NO_BROKER", severity="critical"}', values: 0x30}
      - {series: 'tidelog_volume_stall_seconds_total{instance="b0", storage="service-0"}', values: 0x30}
      - {series: 'tidelog_volume_stall_seconds_total{instance="b0", storage="service-1"}', values: 0+18x30}
      - {series: 'tidelog_group_recent_rebalances{group="starting"}', values: 50x10 stale}
      - {series: 'tidelog_group_recent_rebalances{group="flapping"}', values: 20x30}
    promql_expr_test:
      - expr: group by (alertname, storage, group) (count_over_time(ALERTS{alertstate="firing"}[30m]))
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="TidelogVolumeStalls", storage="service-1"}', value: 1}
          - {labels: '{alertname="TidelogGroupRebalancing", group="flapping"}', value: 1}
