apiVersion: v1
kind: Service
metadata:
  name: bootstrap
spec:
  selector: {{ include "tidelog.labels" "broker" }}
  ports:
    - {name: kafka, port: 9092}
---
apiVersion: v1
kind: Service
metadata:
  name: console
spec:
  selector: {{ include "tidelog.labels" "controller" }}
  ports:
    - {name: http, port: 9094}
