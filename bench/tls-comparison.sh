#!/usr/bin/env bash
# Runs the fleet and bulk shapes over TLS against a new local cluster of Tidelog or of Apache Kafka.
#
#   bench/tls-comparison.sh tidelog DIRECTORY [TIDELOG_UP_OPTION...]
#   KAFKA_CLASSPATH='kafka/libs/*' bench/tls-comparison.sh kafka DIRECTORY
#
# Kafka has replication factor 3, replicates in plaintext and does not fsync. DIRECTORY must not
# exist. Environment: BROKERS (3), PORT (9092), FLEET_RATE and BULK_RATE (MB/s; 25 and 100 per broker).
set -euo pipefail

system=$1
mkdir "$2"
directory=$(realpath "$2")
cd "$(dirname "$0")/.."
broker_count=${BROKERS:-3}
port=${PORT:-9092}
java=${JAVA_HOME:+$JAVA_HOME/bin/}java

openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost \
  -addext subjectAltName=IP:127.0.0.1 -keyout "$directory/key.pem" -out "$directory/certificate.pem" 2>/dev/null
cat "$directory/key.pem" "$directory/certificate.pem" >"$directory/keystore.pem"
printf '%s\n' security.protocol=SSL ssl.truststore.type=PEM "ssl.truststore.location=$directory/certificate.pem" \
  >"$directory/client.properties"

# Node 0 is the controller. Broker $1 has TLS on port + $1 - 1, and replicates on port + 100 + $1.
write_kafka_config() {
  local replica_count=$((broker_count < 3 ? broker_count : 3))
  printf '%s\n' "node.id=$1" "log.dirs=$directory/data-$1" "controller.quorum.voters=0@127.0.0.1:$((port + 100))" \
    controller.listener.names=CONTROLLER listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SSL:SSL \
    {default,offsets.topic}.replication.factor="$replica_count" "min.insync.replicas=$((replica_count > 1 ? 2 : 1))"
  if (($1 == 0)); then
    printf '%s\n' process.roles=controller "listeners=CONTROLLER://127.0.0.1:$((port + 100))"
  else
    printf '%s\n' process.roles=broker "listeners=PLAINTEXT://127.0.0.1:$((port + 100 + $1)),SSL://127.0.0.1:$((port + $1 - 1))" \
      ssl.keystore.type=PEM "ssl.keystore.location=$directory/keystore.pem" group.initial.rebalance.delay.ms=0 \
      log.index.size.max.bytes=262144 log.segment.delete.delay.ms=1000 log.initial.task.delay.ms=1000 num.replica.fetchers=4 \
      {socket.send,socket.receive,replica.socket.receive}.buffer.bytes=-1
  fi
}

start_kafka() {
  local node_id pids=()
  for node_id in $(seq 0 "$broker_count"); do
    write_kafka_config "$node_id" >"$directory/node-$node_id.properties"
    (
      "$java" -cp "$KAFKA_CLASSPATH" kafka.tools.StorageTool format -t dGxzLWNvbXBhcmlzb24tMQ -c "$directory/node-$node_id.properties"
      exec "$java" -Xms4g -Xmx4g -XX:+UseG1GC -XX:MaxGCPauseMillis=20 -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages \
        -Dorg.slf4j.simpleLogger.defaultLogLevel=warn -cp "$KAFKA_CLASSPATH" kafka.Kafka "$directory/node-$node_id.properties"
    ) >"$directory/node-$node_id.log" 2>&1 &
    pids+=($!)
  done
  # shellcheck disable=SC2064 # The process ids are known now.
  trap "kill -KILL ${pids[*]}" EXIT
  until (($("$java" -cp "$KAFKA_CLASSPATH" org.apache.kafka.tools.BrokerApiVersionsCommand \
    --bootstrap-server "127.0.0.1:$((port + 101))" 2>/dev/null | grep -c '(id: ') == broker_count)); do
    kill -0 "${pids[@]}"
  done
  target=(--bootstrap "127.0.0.1:$port" --server-pids "$(IFS=, && echo "${pids[*]}")")
}

start_tidelog() {
  trap './tidelog down --dir "$directory/cluster" >&2' EXIT
  ./tidelog up --dir "$directory/cluster" --port "$port" --brokers "$broker_count" --detach "$@" \
    --set "kafka.tls.certificate.file=$directory/certificate.pem" --set "kafka.tls.key.file=$directory/key.pem" >&2
  target=(--dir "$directory/cluster")
}

"start_$system" "${@:3}"
for load in "fleet ${FLEET_RATE:-$((25 * broker_count))} 60" "bulk ${BULK_RATE:-$((100 * broker_count))} 10"; do
  read -r shape rate warmup <<<"$load"
  ./tidelog bench "${target[@]}" --client-config "$directory/client.properties" --shape "$shape" --rate "$rate" \
    --warmup "$warmup" --duration 15 --json "$directory/$shape.json"
done
