# See docs/kubernetes.md. Install one release per namespace.
image: tidelog:0.1.0

# The settings of all nodes; docs/configuration.md lists them. object.endpoints and object.bucket are required.
# Kafka clients use TLS and SASL, unless you set kafka.sasl.mechanisms, kafka.tls.client.trust.file or kafka.allow.unauthenticated.
settings:
  volume.backend: rbd

# The names of existing Secrets.
secrets:
  environment: tidelog
  tls: tidelog-tls
  ceph: tidelog-ceph

# Keeps the pods of each role on different nodes, so that a writer never shares one with its standbys.
separateNodes: true

broker:
  replicas: 3
  # Resets a frozen broker's connections: true, false or auto. It needs SYS_PTRACE, which the baseline and restricted
  # Pod Security levels forbid, so auto enables it unless the namespace's label enforces one of them.
  watchdog: auto
  resources:
    requests: {cpu: "2", memory: 6Gi}
    limits: {memory: 6Gi}

# Brokers without a WAL, for replays and large fan-outs. Their clients bootstrap from the Service reader-bootstrap.
reader:
  replicas: 0
  resources:
    requests: {cpu: "3", memory: 6Gi}
    limits: {memory: 6Gi}
  # Needs replicas above 0, and a metrics adapter that exposes max(tidelog_reader_desired_count) as an external metric.
  autoscaler:
    enabled: false
    maxReplicas: 40

controller:
  # Install with 5 for production, so that one can restart while another is down. Only a restore changes the count.
  replicas: 3
  storage: 20Gi
  resources:
    requests: {cpu: "1", memory: 3Gi}
    limits: {memory: 3Gi}

# Runs if volume.backend is service. Each pod keeps WAL replicas on its own claim, which needs ext4 or XFS.
volumeService:
  replicas: 3
  # The pods that the settings list. Never change it: raise `replicas`, and run `tidelog volumes add` instead.
  initialReplicas: 3
  storage: 100Gi
  # Empty selects the default class. Local NVMe is best, since the replicas provide the redundancy.
  storageClass: ""
  resources:
    requests: {cpu: "2", memory: 6Gi}
    limits: {memory: 6Gi}

# Needs a metrics adapter that exposes max(tidelog_controller_desired_brokers) as an external metric.
autoscaler:
  enabled: false
  maxReplicas: 120

# Replaces both the volumes and the object store by single-copy stand-ins, for evaluation only.
standIns:
  enabled: false
  replicas: 1
  storage: 200Gi
  resources:
    requests: {cpu: "2", memory: 6Gi}
    limits: {memory: 6Gi}
