#!/usr/bin/env bash
# Measures replays on a running local cluster with one broker. See docs/reference/history-figures.md.
#
# Usage: bench/history-replay.sh DIRECTORY PORT TOPIC_PREFIX STEP[,STEP...] [OPTION OF `tidelog bench`...]
#   index     writes 645,000 extents of one record, as many as a broker uploads in six hours at 25 MB/s
#   fill      writes the topics, at the --rate and for the --duration of the options
#   restart   empties the caches, and warms the broker up with the live load
#   replay    reads every partition from the time at which `fill` began
#   lookups   looks up five timestamps in every partition, with one request for each timestamp
#   serial    looks up one timestamp, with one request for each partition
#   idle      does nothing
#   live:STEP runs STEP for LIVE_SECONDS (21) beside the live load: the fleet shape on other topics
# The live load has LIVE_RATE MB/s (25), the cores LIVE_CPUS and the further options LIVE_OPTIONS.
set -euo pipefail

(($# >= 4)) || { sed -n '4,13s/^# //p' "$0" >&2; exit 2; }
readonly directory=$1 port=$2 prefix=$3 steps=$4 options=("${@:5}")
root_directory=$(dirname "$0")/..
readonly tidelog=$root_directory/tidelog
# The default is the time of one flush.
readonly WARMUP_SECONDS=16 LIVE_SECONDS=${LIVE_SECONDS:-21}

get_metric() {
  curl -sf "127.0.0.1:$((port + 102))/metrics" | awk -v pattern="^$1" '$1 ~ pattern { sum += $2 } END { printf "%.0f ", sum }'
}

get_read_counters() {
  get_metric 'tidelog_history_object_requests_total.*"get".*"read"'
  get_metric 'tidelog_history_object_requests_total.*"get".*"index"'
  get_metric 'tidelog_history_object_bytes_total.*"get".*"(read|index)"'
  get_metric tidelog_fetch_cold_bytes_total
}

get_write_counters() {
  get_metric tidelog_produce_bytes_total
  get_metric 'tidelog_history_object_bytes_total.*"put".*"upload"'
  date +%s%3N
}

wait_for_upload() {
  until (($(get_metric tidelog_log_unuploaded_bytes) == 0)); do sleep 1; done
}

restart_cluster() {
  "$tidelog" down --dir "$directory" >/dev/null
  "$tidelog" up --dir "$directory" --detach "${@/#/--set=}" >/dev/null 2>&1
  wait_for_upload
}

# Later extents have the default size, and small thresholds put them in leaf pages too.
fill_index() {
  restart_cluster history.extent.bytes=1024 history.small.extent.bytes=0 flush.interval.ms=2000 \
    history.poll.interval.ms=500 history.index.fold.extent.count=2048
  "$tidelog" bench --dir "$directory" --topic-prefix "$prefix" --client light --groups 1 --warmup 0 --rate 30 --duration 22 \
    2>"$directory/fill.log" | grep '^Verification'
  wait_for_upload
  restart_cluster history.extent.bytes=1048576 history.small.extent.bytes=262144 flush.interval.ms=30000 \
    history.index.fold.extent.count=128 history.index.page.extent.count=4
}

# Records the size of the batches, their stored size and their time range for the later steps.
fill_topics() {
  local before after
  read -ra before < <(get_write_counters)
  "$tidelog" bench --dir "$directory" --topic-prefix "$prefix" --client light --groups 1 --warmup 0 "${options[@]}" \
    2>"$directory/fill.log" | grep -E '^(Throughput|Verification)'
  local end_ms
  end_ms=$(date +%s%3N)
  wait_for_upload
  read -ra after < <(get_write_counters)
  echo "$((after[0] - before[0])) $((after[1] - before[1])) ${before[2]} $end_ms" | tee "$directory/$prefix.fill" |
    awk '{ printf "Filled %.1f GB: %.3f bytes stored per byte\n", $1 / 1e9, $2 / $1 }'
}

replay_topics() {
  local filled_bytes stored_bytes start_ms before found
  read -r filled_bytes stored_bytes start_ms _ <"$directory/$prefix.fill"
  before=$(get_read_counters)
  : >"$directory/replay.log"
  "$tidelog" bench --dir "$directory" --topic-prefix "$prefix" --groups 1 --warmup 0 --duration "${replay_seconds:-36000}" "${options[@]}" \
    ${start_time:+--start-time $start_time} --replay-from "$(date -u -d "@$((start_ms / 1000))" +%FT%TZ)" 2>"$directory/replay.log" |
    grep -E '^(Throughput|CPU server|Verification)' | sed 's/^/Replay /' &
  until grep -q '^Found the offsets' "$directory/replay.log"; do kill -0 $! && sleep 0.02 || exit 1; done
  found=$(get_metric 'tidelog_history_object_requests_total.*"get".*"read"')
  wait $!
  echo "$before $(get_read_counters)" | awk -v filled="$filled_bytes" -v stored="$stored_bytes" -v found="$found" '{
    replayed = $8 - $4
    printf "Replay of %.1f GB: %d GETs of data for the lookup, then %.0f per GB, %d of index pages, %.3f bytes read per stored byte\n",
      replayed / 1e9, found - $1, ($5 - found) * 1e9 / replayed, $6 - $2, ($7 - $3) / (stored * replayed / filled) }'
}

# Looks up the times at the percentages $2... of the fill, with $1 partitions in a request.
look_up_timestamps() {
  local start_ms end_ms percent timestamps=()
  read -r _ _ start_ms end_ms <"$directory/$prefix.fill"
  for percent in "${@:2}"; do timestamps+=($((start_ms + (end_ms - start_ms) * (percent + RANDOM % 10) / 100))); done
  "${JAVA_HOME:+$JAVA_HOME/bin/}java" -Dorg.slf4j.simpleLogger.defaultLogLevel=warn -cp "$root_directory/tools/target/lib/*" \
    "$root_directory/bench/TimestampLookups.java" "127.0.0.1:$port" "$prefix-" "${start_time:-$(date -u +%FT%TZ)}" "$1" "${timestamps[@]}"
}

run_live_load() {
  # shellcheck disable=SC2086
  ${LIVE_CPUS:+taskset -c "$LIVE_CPUS"} "$tidelog" bench --dir "$directory" --topic-prefix live --rate "${LIVE_RATE:-25}" \
    ${LIVE_OPTIONS:-} --warmup "$1" --duration "$2" 2>"$directory/live.log" |
    grep -E '^(Acknowledgement|End to end|CPU server|Steal|Verification)'
}

get_hot_counters() {
  get_metric tidelog_produce_bytes_total
  get_metric tidelog_fetch_bytes_total
  get_metric tidelog_fetch_cold_bytes_total
}

# The live load has three groups, so 3 bytes per byte mean that the hot cache served all of their reads.
run_beside_live_load() {
  local before
  before=$(get_hot_counters)
  : >"$directory/live.log"
  run_live_load $WARMUP_SECONDS "$LIVE_SECONDS" &
  until grep -q "^ *1 s " "$directory/live.log"; do kill -0 $! && sleep 0.1 || exit 1; done
  start_time=$(date -u -d "+$((WARMUP_SECONDS - 1)) seconds" +%FT%T.%3NZ) replay_seconds=$LIVE_SECONDS run_step "$1"
  wait
  echo "$before $(get_hot_counters)" |
    awk '{ printf "Hot cache: %.4f bytes read per byte produced\n", ($5 - $2 - ($6 - $3)) / ($4 - $1) }'
}

run_step() {
  case $1 in
    index) fill_index ;;
    fill) fill_topics ;;
    restart)
      restart_cluster history.poll.interval.ms=15000
      run_live_load 0 10 >/dev/null
      ;;
    replay) replay_topics ;;
    lookups) look_up_timestamps 100000 10 25 40 55 70 ;;
    serial) look_up_timestamps 1 85 ;;
    idle) ;;
    live:*) run_beside_live_load "${1#live:}" ;;
    *) echo "Unknown step: $1" >&2 && exit 2 ;;
  esac
}

for step in ${steps//,/ }; do
  echo "== $step"
  run_step "$step"
done
