{{- if .Values.reader.replicas }}
apiVersion: v1
kind: Service
metadata:
  name: reader-bootstrap
spec:
  selector: {{ include "tidelog.labels" "reader" }}
  ports:
    - {name: kafka, port: 9092}
{{- if .Values.reader.autoscaler.enabled }}
---
# A metrics adapter must expose max(tidelog_reader_desired_count) as an external metric.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: reader
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: reader}
  minReplicas: {{ .Values.reader.replicas }}
  maxReplicas: {{ .Values.reader.autoscaler.maxReplicas }}
  metrics:
    - type: External
      external:
        metric: {name: tidelog_reader_desired_count}
        target: {type: AverageValue, averageValue: "1"}
  behavior:
    scaleDown:
      stabilizationWindowSeconds: 120
{{- end }}
{{- end }}
