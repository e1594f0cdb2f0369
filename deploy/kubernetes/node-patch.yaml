# What the pods of all four roles have in common.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: all-roles
spec:
  # A controller becomes ready only together with its peers, and brokers scale in batches.
  podManagementPolicy: Parallel
  template:
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: POD_ROLE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['app.kubernetes.io/component']"}}
            - name: TIDELOG_NODE_ID
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: TIDELOG_ADVERTISED_HOST
              value: $(POD_NAME).$(POD_ROLE).$(POD_NAMESPACE).svc
          envFrom:
            - secretRef: {name: tidelog}
          ports:
            - {name: rpc, containerPort: 9093}
            - {name: http, containerPort: 9094}
          # There is no liveness probe: a node that waits for its peers is not ready, and a restart would not help it.
          readinessProbe:
            httpGet: {path: /health, port: http, scheme: HTTPS}
            periodSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: settings, mountPath: /etc/tidelog, readOnly: true}
            - {name: tls, mountPath: /etc/tidelog-tls, readOnly: true}
            # For native libraries and the device lock.
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: settings
          configMap: {name: tidelog}
        - name: tls
          secret: {secretName: tidelog-tls}
        - name: temporary
          emptyDir: {medium: Memory, sizeLimit: 64Mi}
