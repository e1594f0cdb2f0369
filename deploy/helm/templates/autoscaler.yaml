{{- if .Values.autoscaler.enabled }}
# Follows the broker count that the controller leader computes from the load. A metrics adapter must
# expose max(tidelog_controller_desired_brokers) as an external metric; followers report 0.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: broker
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: broker}
  minReplicas: {{ .Values.broker.replicas }}
  maxReplicas: {{ .Values.autoscaler.maxReplicas }}
  metrics:
    - type: External
      external:
        metric: {name: tidelog_controller_desired_brokers}
        target: {type: AverageValue, averageValue: "1"}
  behavior:
    scaleDown:
      # The metric is 0 while no controller is the leader.
      stabilizationWindowSeconds: 300
      policies:
        - {type: Percent, value: 25, periodSeconds: 60}
{{- end }}
