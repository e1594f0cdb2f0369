apiVersion: v2
name: tidelog
description: A Kafka-protocol log whose brokers have no disks
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.28.0-0"
