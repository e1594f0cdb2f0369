# Emulates multi-attach cloud disks. It has one copy of each WAL, on its persistent volume.
apiVersion: v1
kind: Service
metadata:
  name: volume-service
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tidelog, app.kubernetes.io/component: volume-service}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: volume-service
spec:
  serviceName: volume-service
  replicas: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tidelog, app.kubernetes.io/component: volume-service}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidelog, app.kubernetes.io/component: volume-service}
    spec:
      containers:
        - name: node
          image: tidelog
          args: [volume-service, --config, /etc/tidelog/tidelog.properties]
          resources:
            requests: {cpu: "2", memory: 6Gi}
            limits: {memory: 6Gi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidelog}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
