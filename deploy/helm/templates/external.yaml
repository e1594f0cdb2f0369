{{- $external := .Values.external }}
{{- if $external.enabled }}
{{- $_ := required "Set external.host." $external.host }}
{{- if not (has $external.type (list "LoadBalancer" "NodePort")) }}
{{- fail (printf "Invalid external.type=%s: expected LoadBalancer or NodePort." $external.type) }}
{{- end }}
{{- if get .Values.settings "kafka.allow.unauthenticated" | toString | lower | eq "true" }}
{{- fail "external.enabled needs clients to authenticate. Remove kafka.allow.unauthenticated." }}
{{- end }}
{{- /* Index -1 is the bootstrap Service. A broker that the autoscaler adds needs its Service at once. */}}
{{- range $index := untilStep -1 (ternary .Values.autoscaler.maxReplicas .Values.broker.replicas .Values.autoscaler.enabled | int) 1 }}
{{- $name := lt $index 0 | ternary "bootstrap" (print "broker-" $index) }}
{{- $annotations := deepCopy $external.annotations }}
{{- if eq $external.type "LoadBalancer" }}
{{- $_ := set $annotations "external-dns.alpha.kubernetes.io/hostname" (print $name "." $external.host) }}
{{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: external-{{ $name }}
  annotations: {{ toJson $annotations }}
spec:
  type: {{ $external.type }}
  {{- if lt $index 0 }}
  selector: {{ include "tidelog.labels" "broker" }}
  {{- else }}
  selector: {statefulset.kubernetes.io/pod-name: {{ $name }}}
  # A draining broker still redirects its clients.
  publishNotReadyAddresses: true
  {{- end }}
  {{- if eq $external.type "LoadBalancer" }}
  # Keeps the clients' addresses, which ACLs, quotas and the audit log use.
  externalTrafficPolicy: Local
  loadBalancerSourceRanges: {{ toJson $external.sourceRanges }}
  {{- end }}
  ports:
    - name: kafka
      port: 9095
      targetPort: external
      {{- if eq $external.type "NodePort" }}
      nodePort: {{ add $external.nodePort 1 $index }}
      {{- end }}
{{- end }}
{{- end }}
