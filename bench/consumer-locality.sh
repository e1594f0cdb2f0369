#!/usr/bin/env bash
# Measures the brokers of each consumer, the Fetch requests and the CPU with stock Java groups, for
# each assignor, on a new local cluster. See docs/guides/scaling.md.
#
#   bench/consumer-locality.sh DIRECTORY [TIDELOG_BENCH_OPTION...]
#
# DIRECTORY must not exist. Environment: LAUNCHER of the cluster (./tidelog), BROKERS (12), PORT (9092),
# ASSIGNORS (warm-up range sticky kip-848).
set -euo pipefail

mkdir "$1"
directory=$(realpath "$1")
cd "$(dirname "$0")/.."
launcher=${LAUNCHER:-./tidelog}
port=${PORT:-9092}

count_fetch_responses() {
  grep -rh '^http.port=' "$directory"/cluster/nodes/broker-*/*.properties | cut -d= -f2 |
    xargs -I{} curl --silent --fail 'http://127.0.0.1:{}/metrics' |
    awk '/^tidelog_fetch_responses_total/ { sum += $2 } END { printf "%d", sum }'
}

trap '"$launcher" down --dir "$directory/cluster" >&2' EXIT
"$launcher" up --dir "$directory/cluster" --port "$port" --brokers "${BROKERS:-12}" --detach \
  --set wal.capacity.bytes=1GiB --set memory.bytes=2GiB >&2

for assignor in ${ASSIGNORS:-warm-up range sticky kip-848}; do
  case $assignor in
    warm-up | range) echo partition.assignment.strategy=org.apache.kafka.clients.consumer.RangeAssignor ;;
    sticky) echo partition.assignment.strategy=org.apache.kafka.clients.consumer.StickyAssignor ;;
    kip-848) echo group.protocol=consumer ;;
  esac >"$directory/client.properties"
  ./tidelog bench --dir "$directory/cluster" --client-config "$directory/client.properties" --rate 12 \
    --topics 10 --partitions 2000 --producers 4 --groups 3 --consumers 25 --warmup 10 --duration 15 \
    "${@:2}" >"$directory/$assignor.txt" 2>&1 &
  until grep -qE '^ *12 s ' "$directory/$assignor.txt"; do
    kill -0 $!
    sleep 0.2
  done
  start_count=$(count_fetch_responses)
  start_time_ms=$(date +%s%3N)
  brokers=$("${JAVA_HOME:+$JAVA_HOME/bin/}java" -cp 'tools/target/lib/*' bench/ConsumerBrokers.java "127.0.0.1:$port" 2>/dev/null)
  sleep 4
  fetch_count=$(($(count_fetch_responses) - start_count))
  echo "$assignor: $brokers; $((1000 * fetch_count / ($(date +%s%3N) - start_time_ms))) Fetch requests/s"
  wait $!
  grep -E '^(CPU (server|generator)|End to end|Verification|Steal)' "$directory/$assignor.txt"
done
