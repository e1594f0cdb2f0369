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
