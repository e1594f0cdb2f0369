{{- $monitoring := .Values.monitoring }}
{{- if $monitoring.podMonitors }}
{{- /* The jobs of deploy/monitoring/prometheus.yaml, whose names the rules and the dashboard use. */}}
{{- range $job := list
  (dict "name" "tidelog" "path" "/metrics" "interval" "15s" "timeout" "10s")
  (dict "name" "tidelog-problems" "path" "/metrics/problems" "interval" "30s" "timeout" "20s")
  (dict "name" "tidelog-lag" "path" "/metrics/lag" "interval" "60s" "timeout" "20s") }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ $job.name }}
  labels: {{ toJson $monitoring.labels }}
spec:
  selector:
    matchLabels: {{ eq $job.name "tidelog" | ternary "{app.kubernetes.io/name: tidelog}" (include "tidelog.labels" "controller") }}
  podMetricsEndpoints:
    - port: http
      path: {{ $job.path }}
      interval: {{ $job.interval }}
      scrapeTimeout: {{ $job.timeout }}
      scheme: https
      tlsConfig:
        serverName: {{ quote $monitoring.serverName }}
        ca:
          secret: {name: {{ $.Values.secrets.tls }}, key: ca.crt}
      authorization:
        credentials: {name: {{ $.Values.secrets.environment }}, key: TIDELOG_HTTP_READ_TOKEN}
      relabelings:
        - {targetLabel: job, replacement: {{ $job.name }}}
        - {targetLabel: role, sourceLabels: [__meta_kubernetes_pod_label_app_kubernetes_io_component]}
        - {targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
{{- end }}
{{- end }}
{{- with $monitoring.rules }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: tidelog
  labels: {{ toJson $monitoring.labels }}
spec: {{- nindent 2 . }}
{{- end }}
