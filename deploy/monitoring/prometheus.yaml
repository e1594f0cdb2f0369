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
    static_configs:
      - labels: {role: controller}
        targets: ["127.0.0.1:9098", "127.0.0.1:9102", "127.0.0.1:9106"]
      - labels: {role: volume-service}
        targets: ["127.0.0.1:9126"]
      - labels: {role: object-service}
        targets: ["127.0.0.1:9158"]
      - labels: {role: broker}
        targets: ["127.0.0.1:9194", "127.0.0.1:9198", "127.0.0.1:9202"]
