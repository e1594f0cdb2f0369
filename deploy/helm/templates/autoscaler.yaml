{{- $ranges := dict }}
{{- if .Values.autoscaler.enabled }}
{{- $_ := set $ranges "broker" (print .Values.broker.replicas ":" .Values.autoscaler.maxReplicas) }}
{{- end }}
{{- if and .Values.reader.replicas .Values.reader.autoscaler.enabled }}
{{- $_ := set $ranges "reader" (print .Values.reader.replicas ":" .Values.reader.autoscaler.maxReplicas) }}
{{- end }}
{{- if $ranges }}
{{- $names := keys $ranges | sortAlpha | toJson }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: autoscaler
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: autoscaler
rules:
  - {apiGroups: [apps], resources: [statefulsets], resourceNames: {{ $names }}, verbs: [get]}
  - {apiGroups: [apps], resources: [statefulsets/scale], resourceNames: {{ $names }}, verbs: [patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: autoscaler
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: autoscaler}
subjects:
  - {kind: ServiceAccount, name: autoscaler, namespace: {{ .Release.Namespace }}}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: autoscaler
spec:
  replicas: 1
  strategy: {type: Recreate}
  selector:
    matchLabels: {{ include "tidelog.labels" "autoscaler" }}
  template:
    metadata:
      labels: {{ include "tidelog.labels" "autoscaler" }}
      annotations: {{ include "tidelog.annotations" (list . .Values.autoscaler) }}
    spec:
      serviceAccountName: autoscaler
      enableServiceLinks: false
      {{- include "tidelog.scheduling" (list . .Values.autoscaler) | indent 6 }}
      securityContext:
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: autoscaler
          image: {{ .Values.image }}
          args:
            - scale-kubernetes
            - --config=/etc/tidelog/tidelog.properties
            - --api-server=https://kubernetes.default.svc
            {{- range $role, $range := $ranges }}
            - --{{ $role }}s={{ $range }}
            {{- end }}
          envFrom:
            - secretRef: {name: {{ .Values.secrets.environment }}}
          resources: {{ toJson .Values.autoscaler.resources }}
          securityContext:
            readOnlyRootFilesystem: true
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: settings, mountPath: /etc/tidelog, readOnly: true}
            - {name: tls, mountPath: /etc/tidelog-tls, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - {name: settings, configMap: {name: tidelog}}
        - {name: tls, secret: {secretName: {{ .Values.secrets.tls }}}}
        - {name: temporary, emptyDir: {medium: Memory, sizeLimit: 64Mi}}
{{- end }}
