# Admits only Tidelog's own pods, and pods labeled tidelog-client=true in a namespace with the same label.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: tidelog
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: tidelog}
  ingress:
    - from:
        - podSelector:
            matchLabels: {app.kubernetes.io/name: tidelog}
    - from:
        - namespaceSelector:
            matchLabels: {tidelog-client: "true"}
          podSelector:
            matchLabels: {tidelog-client: "true"}
      ports:
        - {port: kafka}
        - {port: http}
    {{- if .Values.external.enabled }}
    - ports:
        - {port: external}
    {{- end }}
    {{- with .Values.monitoring.namespace }}
    - from:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: {{ quote . }}}
      ports:
        - {port: http}
    {{- end }}
