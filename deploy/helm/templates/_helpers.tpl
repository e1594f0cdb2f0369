{{- define "tidelog.labels" -}}
{app.kubernetes.io/name: tidelog, app.kubernetes.io/component: {{ . }}}
{{- end }}

{{- define "tidelog.backend" -}}
{{ ternary "service" (get .Values.settings "volume.backend" | lower) .Values.standIns.enabled }}
{{- end }}

{{/* Is empty for another back end, for the stand-ins, and for volume services outside the chart. */}}
{{- define "tidelog.runsVolumeServices" -}}
{{- if and (eq (include "tidelog.backend" .) "service") (not .Values.standIns.enabled) (not (get .Values.settings "volume.service.addresses")) }}true{{ end }}
{{- end }}

{{/* Is empty if the brokers run no watchdog. Without a cluster, as in `helm template`, lookup returns nothing. */}}
{{- define "tidelog.watchdog" -}}
{{- $mode := toString .Values.broker.watchdog | lower }}
{{- if eq $mode "auto" }}
{{- $level := lookup "v1" "Namespace" "" .Release.Namespace | dig "metadata" "labels" "pod-security.kubernetes.io/enforce" "privileged" }}
{{- if eq $level "privileged" }}true{{ end }}
{{- else if eq $mode "true" }}true
{{- else if ne $mode "false" }}{{ fail (printf "Invalid broker.watchdog=%s: expected true, false or auto." $mode) }}
{{- end }}
{{- end }}

{{/* Takes the root context and a role's values, which override the defaults. */}}
{{- define "tidelog.scheduling" -}}
{{- $defaults := (first .).Values }}
{{- range $key := list "nodeSelector" "tolerations" "priorityClassName" }}
{{- with get (last $) $key | default (get $defaults $key) }}
{{ $key }}: {{ toJson . }}
{{- end }}
{{- end }}
{{- with $defaults.imagePullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ quote . }}
  {{- end }}
{{- end }}
{{- end }}

{{/* Takes the same arguments. */}}
{{- define "tidelog.annotations" -}}
{{ merge (dict "checksum/settings" (include "tidelog.properties" (first .) | sha256sum)) ((last .).podAnnotations | default (first .).Values.podAnnotations) | toJson }}
{{- end }}

{{/* Takes a format with the pod index, and the number of pods. */}}
{{- define "tidelog.addresses" -}}
{{ range $index := until (int (last .)) }}{{ if $index }},{{ end }}{{ printf (first $) $index }}{{ end }}
{{- end }}

{{/* Is empty if the settings choose how Kafka clients authenticate. */}}
{{- define "tidelog.defaultAuthentication" -}}
{{- $unauthenticated := get .Values.settings "kafka.allow.unauthenticated" | toString | lower | eq "true" }}
{{- if not (or $unauthenticated (get .Values.settings "kafka.sasl.mechanisms") (get .Values.settings "kafka.tls.client.trust.file")) }}true{{ end }}
{{- end }}

{{- define "tidelog.properties" -}}
{{- $settings := dict
  "bind.host" "0.0.0.0"
  "data.directory" "/var/lib/tidelog/data"
  "controller.addresses" (include "tidelog.addresses" (list "controller-%d.controller:9093" .Values.controller.replicas))
  "volume.rbd.user" "tidelog"
  "volume.rbd.config.file" "/etc/ceph/ceph.conf"
  "rpc.tls.trust.file" "/etc/tidelog-tls/ca.crt"
  "rpc.tls.certificate.file" "/etc/tidelog-tls/tls.crt"
  "rpc.tls.key.file" "/etc/tidelog-tls/tls.key"
  "http.tls.enabled" true }}
{{- if include "tidelog.defaultAuthentication" . }}
{{- $_ := merge $settings (dict
  "kafka.sasl.mechanisms" "SCRAM-SHA-256,SCRAM-SHA-512,PLAIN"
  "kafka.tls.certificate.file" "/etc/tidelog-tls/tls.crt"
  "kafka.tls.key.file" "/etc/tidelog-tls/tls.key") }}
{{- end }}
{{- if include "tidelog.runsVolumeServices" . }}
{{- /* The default is true in 0.4.0, to which the image may be rolled back. */}}
{{- $_ := set $settings "volume.emulation.enabled" false }}
{{- $_ := set $settings "volume.service.addresses" (include "tidelog.addresses" (list "volume-service-%d.volume-service:9093" .Values.volumeService.initialReplicas)) }}
{{- end }}
{{- $_ := mergeOverwrite $settings .Values.settings }}
{{- if .Values.standIns.enabled }}
{{- $_ := merge $settings (dict "object.bucket" "tidelog") }}
{{- if not (hasKey $settings "volume.emulation.enabled") }}
{{- $_ := set $settings "volume.emulation.enabled" true }}
{{- end }}
{{- $_ := mergeOverwrite $settings (dict
  "volume.backend" "service"
  "volume.service.addresses" (include "tidelog.addresses" (list "volume-service-%d.volume-service:9093" .Values.standIns.replicas))
  "object.endpoints" (include "tidelog.addresses" (list "https://object-service-%d.object-service:9000" .Values.standIns.replicas))
  "object.tls.trust.file" "/etc/tidelog-tls/ca.crt"
  "object.service.tls.certificate.file" "/etc/tidelog-tls/tls.crt"
  "object.service.tls.key.file" "/etc/tidelog-tls/tls.key") }}
{{- end }}
{{- $_ := required "Set object.endpoints under `settings`." (get $settings "object.endpoints") }}
{{- $_ := required "Set object.bucket under `settings`. An existing cluster without that setting uses `tidelog`." (get $settings "object.bucket") }}
{{- /* YAML numbers are floats, which would be printed with an exponent. */}}
{{- range $key, $value := $settings }}
{{ $key }}={{ if kindIs "string" $value }}{{ $value }}{{ else }}{{ toJson $value }}{{ end }}
{{- end }}
{{- end }}
