apiVersion: v1
kind: ConfigMap
metadata:
  name: tidelog
data:
  tidelog.properties: {{ include "tidelog.properties" . | quote }}
