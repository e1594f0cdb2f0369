#!/usr/bin/env bash
# Stops the object service of a running local cluster under verified load. See docs/guides/object-outages.md.
#
# Usage: bench/object-outage.sh DIRECTORY PORT OUTAGE_SECONDS DRAIN_SECONDS [OPTION OF `tidelog bench`...]
# The outage starts after LEAD_SECONDS (30) of load. The load's report covers the DRAIN_SECONDS after it.
# Broker 0 is sampled every SAMPLE_SECONDS (10). Finally, a replay verifies the records in the objects.
set -euo pipefail

(($# >= 4)) || { sed -n '4,6s/^# //p' "$0" >&2; exit 2; }
readonly directory=$1 port=$2 outage_seconds=$3 drain_seconds=$4 options=("${@:5}")
readonly lead_seconds=${LEAD_SECONDS:-30} sample_seconds=${SAMPLE_SECONDS:-10}
tidelog=$(dirname "$0")/../tidelog

get_metric() {
  curl -sf "127.0.0.1:$((port + 102))/metrics" | awk -v name="$1" '$1 == name { printf "%.0f", $2 }'
}

print_samples() {
  while sleep "$sample_seconds"; do
    printf '%5d s: backlog %6d MB, data ring %6d MB, volumes on disk %6d MB, resident %5d MB\n' "$SECONDS" \
      $(($(get_metric tidelog_log_unuploaded_bytes) / 1000000)) $(($(get_metric tidelog_log_wal_capacity_bytes) / 1000000)) \
      "$(du -csL --block-size=1000000 "$directory"/nodes/volume-service-*/data 2>/dev/null | awk 'END { print $1 }')" \
      $(($(ps -o rss= -p "$(awk 'NR == 1 { print $1 }' "$directory/nodes/broker-0/pid")") * 1024 / 1000000))
  done
}

start_time=$(date -u +%FT%TZ)
: >"$directory/outage.log"
"$tidelog" bench --dir "$directory" --topic-prefix outage --json "$directory/outage.json" "${options[@]}" \
  --warmup $((lead_seconds + outage_seconds)) --duration "$drain_seconds" 2>"$directory/outage.log" &
load_pid=$!
until grep -q '^ *1 s ' "$directory/outage.log"; do kill -0 $load_pid && sleep 0.1 || exit 1; done
SECONDS=1
print_samples &
sampler_pid=$!
trap 'kill $sampler_pid $load_pid 2>/dev/null || true' EXIT
sleep $((lead_seconds - 2))
"$tidelog" fault object-service --dir "$directory" --unavailable=true >/dev/null
sleep $((lead_seconds + outage_seconds - SECONDS))
"$tidelog" fault object-service --dir "$directory" --unavailable=false >/dev/null
wait $load_pid
until (($(get_metric tidelog_log_unuploaded_bytes) == 0)); do sleep 1; done
"$tidelog" bench --dir "$directory" --topic-prefix outage --client light --groups 1 --warmup 0 --duration 36000 \
  --replay-from "$start_time" 2>"$directory/replay.log" | grep -E '^(Throughput|Verification)' | sed 's/^/Replay /'
