# Scrapes the default local cluster: prometheus --config.file=deploy/monitoring/prometheus.yaml
# The rules and the dashboard expect the job name `tidelog` and a label `role` on each target.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yaml
scrape_configs:
  - job_name: tidelog
    # A node beyond the loopback interface needs the value of http.read.token:
    # authorization: {credentials_file: /etc/prometheus/tidelog-read-token}
    # With http.tls.enabled=true:
    # scheme: https
    # tls_config: {ca_file: /etc/prometheus/tidelog-ca.pem}
    static_configs:
      - labels: {role: controller}
        targets: ["127.0.0.1:9098", "127.0.0.1:9102", "127.0.0.1:9106"]
      - labels: {role: volume-service}
        targets: ["127.0.0.1:9126"]
      - labels: {role: object-service}
        targets: ["127.0.0.1:9158"]
      - labels: {role: broker}
        targets: ["127.0.0.1:9194", "127.0.0.1:9198", "127.0.0.1:9202"]
  # Each scrape makes a controller check the whole cluster. It needs the same token and TLS settings.
  - job_name: tidelog-problems
    metrics_path: /metrics/problems
    scrape_interval: 30s
    scrape_timeout: 20s
    static_configs:
      - targets: ["127.0.0.1:9098", "127.0.0.1:9102", "127.0.0.1:9106"]
  - job_name: tidelog-lag
    metrics_path: /metrics/lag
    scrape_interval: 60s
    scrape_timeout: 20s
    static_configs:
      - targets: ["127.0.0.1:9098", "127.0.0.1:9102", "127.0.0.1:9106"]
