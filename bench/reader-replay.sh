#!/usr/bin/env bash
# Measures replays through readers beside a live load, on a new local cluster. See docs/guides/readers.md.
#
# Usage: bench/reader-replay.sh DIRECTORY PORT FILL_SECONDS STEP[,STEP...] [OPTION OF THE REPLAY...]
#   0       runs only the live load: the fleet shape at 25 MB/s on each of two brokers
#   N       also replays the filled topics from a timestamp, through N readers (1 to 4)
#   N:kill  replays them to their end, and kills one reader after 4 s
# The fill writes 400 MB/s of random bytes. Each role has its own cores, so this needs 32 of them.
set -euo pipefail

(($# >= 4)) || { sed -n '4,8s/^# //p' "$0" >&2; exit 2; }
readonly directory=$1 port=$2 fill_seconds=$3 steps=$4 options=("${@:5}")
readonly tidelog=$(dirname "$0")/../tidelog
# The replay starts 2 s before the measured time of the live load. Four readers end after 10 s.
readonly START_DELAY_SECONDS=7 LIVE_WARMUP_SECONDS=14 REPLAY_WARMUP_SECONDS=2 MEASURED_SECONDS=7

start_cluster() {
  local settings=(wal.capacity.bytes=4294967296 balancer.enabled=false) scope
  for scope in broker-0:0-1 broker-1:2-3 volume-service:4-5 controller:4-5 object-service:8-13 \
    reader-0:14-16 reader-1:17-19 reader-2:20-22 reader-3:23-25; do
    settings+=("${scope%:*}/launch.prefix=taskset -c ${scope#*:}")
  done
  "$tidelog" up --dir "$directory" --port "$port" --detach --brokers 2 --controllers 1 --object-services 3 --readers 4 \
    "${settings[@]/#/--set=}" >/dev/null 2>&1
}

fill_topics() {
  taskset -c 14-31 "$tidelog" bench --dir "$directory" --topic-prefix old --client light --producers 4 --linger-ms 20 --groups 0 \
    --payload random --rate 400 --warmup 0 --duration "$fill_seconds" 2>"$directory/fill.log" | grep -E '^Throughput'
}

run_live_load() {
  taskset -c 6-7 "$tidelog" bench --dir "$directory" --topic-prefix live --client light --payload random --rate 50 \
    --warmup $LIVE_WARMUP_SECONDS --duration $MEASURED_SECONDS "$@" 2>"$directory/live.log" |
    grep -E '^(Acknowledgement|Steal|Verification)'
}

# The arguments are the start time, the reader count and the duration.
run_replay() {
  local pids
  pids=$(for ((id = 0; id < $2; id++)); do head -1 "$directory/nodes/reader-$id/pid"; done | paste -sd,)
  taskset -c 26-31 "$tidelog" bench --bootstrap "127.0.0.1:$((port + 1))" --server-pids "$pids" --topic-prefix old --partitions 666 \
    --client light --light-threads 6 --groups 1 --consumers $((6 * $2)) --replay-from "$fill_time" --start-time "$1" \
    --warmup $REPLAY_WARMUP_SECONDS --duration "$3" "${options[@]}" 2>"$directory/replay.log" |
    grep -E '^(Throughput|CPU server|Records|Verification)' | sed 's/^/Replay /'
}

run_step() {
  local reader_count=${1%:kill} delay_seconds=$((START_DELAY_SECONDS + LIVE_WARMUP_SECONDS - REPLAY_WARMUP_SECONDS)) start_time
  ((reader_count == 0)) || "$tidelog" up --dir "$directory" --detach --readers "$reader_count" >/dev/null 2>&1
  run_live_load --start-time "$(date -u -d "+$START_DELAY_SECONDS seconds" +%FT%T.%3NZ)" &
  start_time=$(date -u -d "+$delay_seconds seconds" +%FT%T.%3NZ)
  if [[ $1 == *:kill ]]; then
    (sleep $((delay_seconds + 4)) && kill -KILL "$(head -1 "$directory/nodes/reader-$((reader_count - 1))/pid")") &
    run_replay "$start_time" "$reader_count" 3600
  elif ((reader_count > 0)); then
    run_replay "$start_time" "$reader_count" $MEASURED_SECONDS
  fi
  wait
}

trap '"$tidelog" down --dir "$directory" >/dev/null' EXIT
start_cluster
fill_time=$(date -u +%FT%TZ)
fill_topics
run_live_load >/dev/null
for step in ${steps//,/ }; do
  echo "== $step"
  run_step "$step" | tr -s ' ' || echo "The step failed. See live.log and replay.log in $directory."
done
