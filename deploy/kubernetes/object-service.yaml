# Emulates S3. To use S3 itself, remove this file from kustomization.yaml and change object.endpoints.
apiVersion: v1
kind: Service
metadata:
  name: object-service
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tidelog, app.kubernetes.io/component: object-service}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: object-service
spec:
  serviceName: object-service
  replicas: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tidelog, app.kubernetes.io/component: object-service}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidelog, app.kubernetes.io/component: object-service}
    spec:
      containers:
        - name: node
          image: tidelog
          args: [object-service, --config, /etc/tidelog/tidelog.properties]
          ports:
            - {name: s3, containerPort: 9000}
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
          requests: {storage: 500Gi}
