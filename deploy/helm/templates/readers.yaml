{{- if .Values.reader.replicas }}
apiVersion: v1
kind: Service
metadata:
  name: reader-bootstrap
spec:
  selector: {{ include "tidelog.labels" "reader" }}
  ports:
    - {name: kafka, port: 9092}
{{- end }}
