# Admits only Tidelog's own pods, and pods of any namespace that carry the label tidelog-client=true.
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
        - namespaceSelector: {}
          podSelector:
            matchLabels: {tidelog-client: "true"}
      ports:
        - {port: kafka}
        - {port: http}
