apiVersion: v1
kind: Service
metadata:
  name: controller
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tidelog, app.kubernetes.io/component: controller}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: controller
spec:
  serviceName: controller
  replicas: 3
  selector:
    matchLabels: {app.kubernetes.io/name: tidelog, app.kubernetes.io/component: controller}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidelog, app.kubernetes.io/component: controller}
    spec:
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tidelog, app.kubernetes.io/component: controller}
      containers:
        - name: node
          image: tidelog
          args: [controller, --config, /etc/tidelog/tidelog.properties]
          resources:
            requests: {cpu: "1", memory: 3Gi}
            limits: {memory: 3Gi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidelog}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: controller
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tidelog, app.kubernetes.io/component: controller}
---
apiVersion: v1
kind: Service
metadata:
  name: console
spec:
  selector: {app.kubernetes.io/name: tidelog, app.kubernetes.io/component: controller}
  ports:
    - {name: http, port: 9094}
