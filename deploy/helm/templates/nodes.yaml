{{- $roles := dict "broker" .Values.broker "controller" .Values.controller }}
{{- if .Values.standIns.enabled }}
{{- $_ := merge $roles (dict "volume-service" .Values.standIns "object-service" .Values.standIns) }}
{{- else if include "tidelog.runsVolumeServices" . }}
{{- $_ := set $roles "volume-service" .Values.volumeService }}
{{- end }}
{{- if .Values.reader.replicas }}
{{- $_ := set $roles "reader" .Values.reader }}
{{- end }}
{{- $watchdog := include "tidelog.watchdog" . }}
{{- range $role, $values := $roles }}
{{- $labels := include "tidelog.labels" $role }}
{{- $servesClients := has $role (list "broker" "reader") }}
{{- $external := and (eq $role "broker") $.Values.external.enabled }}
{{- /* A reader opens no volume. */}}
{{- $backend := eq $role "reader" | ternary "" (include "tidelog.backend" $) }}
{{- $usesDevices := has $backend (list "device" "ec2") }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $role }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ $labels }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $role }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ $labels }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $role }}
spec:
  serviceName: {{ $role }}
  {{- if not (get (dict "broker" $.Values.autoscaler.enabled "reader" $.Values.reader.autoscaler.enabled) $role) }}
  replicas: {{ $values.replicas }}
  {{- end }}
  # A controller becomes ready only together with its peers, and brokers scale in batches.
  podManagementPolicy: Parallel
  {{- if not $servesClients }}
  # A rolling update ignores the disruption budget, and would delete one controller while another is down.
  updateStrategy: {type: OnDelete}
  {{- end }}
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
      annotations: {{ include "tidelog.annotations" (list $ $values) }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # A broker drains on SIGTERM, for up to shutdown.timeout.ms. After that, its standby takes over.
      terminationGracePeriodSeconds: 150
      securityContext:
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      affinity:
        {{- if eq $backend "ec2" }}
        # An EBS volume attaches only within its zone, so its standbys, and all controllers, must be there too.
        podAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: {app.kubernetes.io/name: tidelog}
        {{- end }}
        {{- if $.Values.separateNodes }}
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ $labels }}
        {{- end }}
      {{- include "tidelog.scheduling" (list $ $values) | indent 6 }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          {{- if and $.Values.separateZones (include "tidelog.runsVolumeServices" $) (not $servesClients) }}
          # A claim keeps its pod in its first zone, so a preference could leave two of three replicas there.
          whenUnsatisfiable: DoNotSchedule
          {{- else }}
          whenUnsatisfiable: ScheduleAnyway
          {{- end }}
          labelSelector:
            matchLabels: {{ $labels }}
      containers:
        - name: node
          image: {{ $.Values.image }}
          {{- if eq $backend "ec2" }}
          # A Nitro instance has its id in this attribute.
          command: [bash, -c, 'TIDELOG_HOST_ID=`cat /sys/class/dmi/id/board_asset_tag` exec tidelog "$@"', tidelog]
          {{- end }}
          args: [{{ $role }}, --config, /etc/tidelog/tidelog.properties]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: TIDELOG_NODE_ID
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: TIDELOG_NODE_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: TIDELOG_ADVERTISED_HOST
              value: $(POD_NAME).{{ $role }}.{{ $.Release.Namespace }}.svc
            {{- if $external }}
            {{- $address := eq $.Values.external.type "NodePort" | ternary
              (printf "%s:%d+id" $.Values.external.host (add1 $.Values.external.nodePort))
              (printf "$(POD_NAME).%s:9095" $.Values.external.host) }}
            - name: TIDELOG_KAFKA_LISTENERS
              value: {{ list (get $.Values.settings "kafka.listeners") "EXTERNAL://0.0.0.0:9095" | compact | join "," | quote }}
            - name: TIDELOG_KAFKA_ADVERTISED_LISTENERS
              value: {{ list (get $.Values.settings "kafka.advertised.listeners") (print "EXTERNAL://" $address) | compact | join "," | quote }}
            {{- end }}
            {{- if eq $backend "device" }}
            - name: TIDELOG_HOST_ID
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            {{- end }}
            {{- if and $servesClients (not $watchdog) }}
            - {name: TIDELOG_WATCHDOG_ENABLED, value: "false"}
            {{- end }}
            {{- if and $servesClients (include "tidelog.defaultAuthentication" $) }}
            # Without this key nobody could create a user, so the container does not start.
            - name: TIDELOG_KAFKA_ADMIN_PASSWORD
              valueFrom: {secretKeyRef: {name: {{ $.Values.secrets.environment }}, key: TIDELOG_KAFKA_ADMIN_PASSWORD}}
            {{- end }}
          envFrom:
            - secretRef: {name: {{ $.Values.secrets.environment }}}
          ports:
            - {name: rpc, containerPort: 9093}
            - {name: http, containerPort: 9094}
            {{- if $servesClients }}
            - {name: kafka, containerPort: 9092}
            {{- end }}
            {{- if $external }}
            - {name: external, containerPort: 9095}
            {{- end }}
          resources: {{ toJson $values.resources }}
          # There is no liveness probe: a node that waits for its peers is not ready, and a restart would not help it.
          readinessProbe:
            httpGet: {path: /health, port: http, scheme: HTTPS}
            {{- if and (eq $role "volume-service") (not $.Values.standIns.enabled) }}
            # Clients connect at once, but the disruption budget waits while the WALs regain their third replica.
            initialDelaySeconds: 60
            {{- end }}
            periodSeconds: 2
            timeoutSeconds: 5
          securityContext:
            readOnlyRootFilesystem: true
            {{- if $usesDevices }}
            privileged: true
            runAsUser: 0
            {{- else }}
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            capabilities:
              drop: [ALL]
              {{- if and $servesClients $watchdog }}
              # Makes the default seccomp profile allow pidfd_getfd. A non-root process does not receive the capability.
              add: [SYS_PTRACE]
              {{- end }}
            {{- end }}
          volumeMounts:
            - {name: settings, mountPath: /etc/tidelog, readOnly: true}
            - {name: tls, mountPath: /etc/tidelog-tls, readOnly: true}
            # For native libraries.
            - {name: temporary, mountPath: /tmp}
            {{- if $values.storage }}
            - {name: data, mountPath: /var/lib/tidelog}
            {{- end }}
            {{- if eq $backend "rbd" }}
            - {name: ceph, mountPath: /etc/ceph, readOnly: true}
            {{- else if $usesDevices }}
            - {name: devices, mountPath: /dev}
            {{- end }}
      volumes:
        - {name: settings, configMap: {name: tidelog}}
        - {name: tls, secret: {secretName: {{ $.Values.secrets.tls }}}}
        - {name: temporary, emptyDir: {medium: Memory, sizeLimit: 64Mi}}
        {{- if eq $backend "rbd" }}
        - {name: ceph, secret: {secretName: {{ $.Values.secrets.ceph }}}}
        {{- else if $usesDevices }}
        - {name: devices, hostPath: {path: /dev}}
        {{- end }}
  {{- with $values.storage }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storageClass | default $.Values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ . }}}
  {{- end }}
{{- end }}
