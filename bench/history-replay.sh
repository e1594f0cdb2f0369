#!/usr/bin/env bash
# Measures replays from the object store on a local cluster with one broker. See docs/history.md.
#
# Usage: bench/history-replay.sh DIRECTORY PORT GIGABYTES SCENARIO[,SCENARIO...] [OPTION OF `tidelog up`...]
#   baseline     fleet load alone
#   throttled    fleet load beside a replay of every partition at three times its rate
#   unthrottled  the same without a rate limit on the replay
#   partition    seeks after a broker restart, and one consumer that replays one partition
# DIRECTORY is created, and holds GIGABYTES of history and the WALs until the script ends.
set -euo pipefail

(($# >= 4)) || { sed -n '4,9s/^# //p' "$0" >&2; exit 2; }
readonly directory=$1 port=$2 gigabytes=$3 scenarios=$4
readonly tidelog=${TIDELOG:-$(dirname "$0")/../tidelog}
readonly FLEET_RATE=25 FILL_RATE=200 WARMUP_SECONDS=30

get_metric() {
  curl -sf "127.0.0.1:$((port + 102))/metrics" | awk -v pattern="^$1" '$1 ~ pattern { sum += $2 } END { printf "%.0f", sum }'
}

get_read_bytes() {
  get_metric 'tidelog_history_object_bytes_total.*"get".*"(read|index)"'
}

# Runs `tidelog bench` on the topics $1-*, and writes its progress to $1.log.
run_bench() {
  "$tidelog" bench --dir "$directory" --topic-prefix "$@" 2>"$directory/$1.log"
}

# Writes GIGABYTES to the topics $1-*, and sets filled_bytes to the size of their batches.
fill_topics() {
  local produced_bytes
  produced_bytes=$(get_metric tidelog_produce_bytes_total)
  run_bench "$@" --client light --groups 1 --rate $FILL_RATE --warmup 0 \
    --duration $((gigabytes * 1000 / FILL_RATE)) >/dev/null
  filled_bytes=$(($(get_metric tidelog_produce_bytes_total) - produced_bytes))
}

# Restarts the cluster, which empties the caches, and waits until its backlog is uploaded.
empty_caches() {
  "$tidelog" down --dir "$directory" >/dev/null
  "$tidelog" up --dir "$directory" --detach >/dev/null 2>&1
  until (($(get_metric tidelog_log_unuploaded_bytes) == 0)); do sleep 1; done
}

# Replays the topics $1-*, and prints the rate and the bytes read and served beyond filled_bytes.
replay_topics() {
  local read_bytes cold_bytes
  read_bytes=$(get_read_bytes)
  cold_bytes=$(get_metric tidelog_fetch_cold_bytes_total)
  run_bench "$@" --replay-from "$start_time" --groups 1 --warmup 0 --duration 3600 |
    grep -E '^(Throughput|Verification)' | sed 's/^/Replay /'
  awk -v read=$(($(get_read_bytes) - read_bytes)) -v filled="$filled_bytes" \
    -v cold=$(($(get_metric tidelog_fetch_cold_bytes_total) - cold_bytes)) \
    'BEGIN { printf "Replay of %.1f GB: %.3f bytes read per byte, %d other cold bytes\n", filled / 1e9, read / filled, cold - filled }'
}

run_fleet_load() {
  run_bench live --rate $FLEET_RATE --warmup $WARMUP_SECONDS --duration "$1" |
    grep -E '^(Acknowledgement|End to end|CPU server|Verification)'
}

# Runs the fleet load for $1 seconds, and a replay with the remaining options from its start.
run_load_and_replay() {
  : >"$directory/live.log"
  run_fleet_load "$1" &
  until grep -q "^ *$((WARMUP_SECONDS - 2)) s " "$directory/live.log"; do kill -0 $! && sleep 0.1; done
  replay_topics old "${@:2}"
  wait $!
  awk -v seconds="$1" '$2 == "s" && $1 <= seconds { sum += $7; count++ }
    END { printf "Replay beside the load: %.0f MB/s for %d s\n", sum / count, count }' "$directory/old.log"
}

# Prints the timestamp of the busy partition's record at $1, which is an offset of kcat.
read_timestamp() {
  kcat -b "127.0.0.1:$port" -C -t busy-0000 -p 0 -c 1 -e -q -f %T -o "$1"
}

# Empties the caches, and seeks to 50%, 20% and 80% of the busy partition's time range.
measure_seeks() {
  local first_ms last_ms percent start_ns
  first_ms=$(read_timestamp beginning)
  last_ms=$(read_timestamp -1)
  empty_caches
  for percent in 50 20 80; do
    start_ns=$(date +%s%N)
    [[ -n $(read_timestamp "s@$((first_ms + (last_ms - first_ms) * percent / 100))") ]]
    echo "Seek: first record after $((($(date +%s%N) - start_ns) / 1000000)) ms"
  done
}

mkdir "$directory"
trap '"$tidelog" down --dir "$directory" >/dev/null; rm -rf "$directory"' EXIT
"$tidelog" up --dir "$directory" --port "$port" --brokers 1 --controllers 1 --detach "${@:5}" >/dev/null 2>&1 ||
  { echo "tidelog up failed with the options: ${*:5}" >&2 && exit 1; }
start_time=$(date -u +%FT%TZ)
if [[ $scenarios == *throttled* ]]; then
  fill_topics old
  empty_caches
fi
for scenario in ${scenarios//,/ }; do
  echo "== $scenario"
  case $scenario in
    baseline) run_fleet_load 45 ;;
    throttled) run_load_and_replay $((gigabytes * 1000 / (3 * FLEET_RATE))) --rate $((3 * FLEET_RATE)) ;;
    unthrottled) run_load_and_replay $((gigabytes * 1000 / 250)) ;;
    partition)
      fill_topics busy --shape bulk --partitions 1 --producers 4
      measure_seeks
      replay_topics busy --shape bulk --partitions 1 --consumers 1
      ;;
    *) echo "Unknown scenario: $scenario" >&2 && exit 2 ;;
  esac
done
