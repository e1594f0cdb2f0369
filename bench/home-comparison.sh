#!/usr/bin/env bash
# Measures the hop through a home. Runs one load alternately through a listener that sends clients to
# the owners, and through one that gives every client a home, on a new local cluster.
#
#   bench/home-comparison.sh DIRECTORY [TIDELOG_BENCH_OPTION...]
#
# DIRECTORY must not exist. Environment: BROKERS (3), PORT (9092), ROUNDS (3). Round 0 warms the brokers up.
set -euo pipefail

mkdir "$1"
directory=$(realpath "$1")
cd "$(dirname "$0")/.."
port=${PORT:-9092}
home_port=$((port + 500))

trap './tidelog down --dir "$directory/cluster" >&2' EXIT
./tidelog up --dir "$directory/cluster" --port "$port" --brokers "${BROKERS:-3}" --detach \
  --set "kafka.listeners=HOMED://127.0.0.1:$home_port+id" --set kafka.listener.routing.map=HOMED:home >&2
broker_pids=$(pgrep -d, -f "$directory/cluster/nodes/broker-")

for round in $(seq 0 "${ROUNDS:-3}"); do
  for listener in "owner $port" "home $home_port"; do
    read -r routing bootstrap_port <<<"$listener"
    echo "Round $round, routing $routing"
    ./tidelog bench --bootstrap "127.0.0.1:$bootstrap_port" --server-pids "$broker_pids" \
      --json "$directory/$routing-$round.json" "${@:2}"
  done
done
