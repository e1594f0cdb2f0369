# A StatefulSet, because a host.id must never be in use on two machines at once. Brokers have no persistent volume.
apiVersion: v1
kind: Service
metadata:
  name: broker
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tidelog, app.kubernetes.io/component: broker}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: broker
spec:
  serviceName: broker
  # The autoscaler sets the number of replicas.
  selector:
    matchLabels: {app.kubernetes.io/name: tidelog, app.kubernetes.io/component: broker}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidelog, app.kubernetes.io/component: broker}
    spec:
      # A broker drains on SIGTERM, for up to shutdown.timeout.ms (120 s). After that, its standby takes over.
      terminationGracePeriodSeconds: 150
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tidelog, app.kubernetes.io/component: broker}
      containers:
        - name: node
          image: tidelog
          args: [broker, --config, /etc/tidelog/tidelog.properties]
          ports:
            - {name: kafka, containerPort: 9092}
          resources:
            requests: {cpu: "2", memory: 6Gi}
            limits: {memory: 6Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: broker
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tidelog, app.kubernetes.io/component: broker}
---
apiVersion: v1
kind: Service
metadata:
  name: bootstrap
spec:
  selector: {app.kubernetes.io/name: tidelog, app.kubernetes.io/component: broker}
  ports:
    - {name: kafka, port: 9092}
