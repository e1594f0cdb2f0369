# See docs/guides/kubernetes.md. Install one release per namespace.
image: tidelog:0.5.0
# The names of existing Secrets for the image's registry.
imagePullSecrets: []

# The settings of all nodes; docs/reference/configuration.md lists them. object.endpoints and object.bucket are required.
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
# With volumeService, a volume service or controller waits for room in a zone that has the fewest of them.
# Set it to false if the nodes lack the label topology.kubernetes.io/zone.
separateZones: true

# The defaults of all pods. Each role below, and the autoscaler, may have its own value of each of these keys.
nodeSelector: {}
tolerations: []
priorityClassName: ""
podAnnotations: {}
# Empty selects the cluster's default class.
storageClass: ""

# A second listener of the brokers, for clients outside Kubernetes. The certificate must have its host names.
external:
  enabled: false
  # LoadBalancer: one for each broker, at broker-N.HOST:9095, and one at bootstrap.HOST:9095.
  # NodePort: clients bootstrap from HOST:nodePort, and broker N has nodePort + 1 + N. HOST names any nodes.
  type: LoadBalancer
  host: ""
  nodePort: 31000
  # The networks that the load balancers admit. Empty admits all.
  sourceRanges: []
  annotations: {}

monitoring:
  # Creates PodMonitors, which need the Prometheus Operator.
  podMonitors: false
  # --set-file monitoring.rules=deploy/monitoring/alerts.yaml creates a PrometheusRule.
  rules: ""
  # The labels by which Prometheus selects those resources.
  labels: {}
  # The network policy admits this namespace to the HTTP port.
  namespace: ""
  # A name in the nodes' certificate, because Prometheus connects to IP addresses.
  serverName: localhost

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
  # Scales between replicas, which must be above 0, and maxReplicas.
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
  # Local NVMe is best, since the replicas provide the redundancy.
  storageClass: ""
  resources:
    requests: {cpu: "2", memory: 6Gi}
    limits: {memory: 6Gi}

# A pod that sets the broker count that the controller leader asks for, between broker.replicas and maxReplicas.
autoscaler:
  enabled: false
  maxReplicas: 120
  resources:
    requests: {cpu: 50m, memory: 384Mi}
    limits: {memory: 384Mi}

# Replaces both the volumes and the object store by single-copy stand-ins, for evaluation only.
standIns:
  enabled: false
  replicas: 1
  storage: 200Gi
  resources:
    requests: {cpu: "2", memory: 6Gi}
    limits: {memory: 6Gi}
