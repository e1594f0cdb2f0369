#!/usr/bin/env bash
# Fills a topic on Tidelog and on Apache Kafka, and reads it alternately with new share groups of Kafka's
# ShareConsumerPerformance. Prints the servers' CPU time for each record. See docs/guides/share-groups.md.
#
# Usage: bench/share-consumers.sh NEW_DIRECTORY PORT BROKER_COUNT RECORD_COUNT [PRODUCER_PROPERTY...]
# The clusters use the ports PORT to PORT+999, and run on the cores SERVER_CPUS. CLUSTER_OPTIONS go to
# `tidelog up`. RECORD_BYTES is 1024, ROUND_COUNT 3, and two more rounds warm up.
set -euo pipefail

(($# >= 4)) || { sed -n '5,7s/^# //p' "$0" >&2; exit 2; }
readonly directory=$1 port=$2 broker_count=$3 record_count=$4 producer_properties=("${@:5}")
root_directory=$(realpath "$(dirname "$0")/..")
readonly tidelog=$root_directory/tidelog peer=$root_directory/bench/kafka-peer/kafka-peer
readonly cpus=${SERVER_CPUS:-$(taskset -pc $$ | sed 's/.* //')} round_count=${ROUND_COUNT:-3}
declare -rA bootstraps=([tidelog]=127.0.0.1:$port [kafka]=127.0.0.1:$((port + 951)))

# Prints the CPU ticks of the brokers of the system $1, of all its processes, and the machine's steal.
get_cpu_ticks() {
  local file
  for file in "$directory/$1"/nodes/*/pid "$directory/$1"/node-*.pid; do
    [[ ! -f $file ]] || echo "${file#"$directory"} $(sed 's/.*) //' "/proc/$(head -n 1 "$file")/stat")"
  done | awk -v steal="$(awk '/^cpu / { print $9 }' /proc/stat)" '
    /broker-|node-[1-9]/ { brokers += $13 + $14 } { total += $13 + $14 } END { print brokers, total, steal }'
}

fill_topic() {
  local bootstrap=${bootstraps[$1]} round
  "$peer" tool TopicCommand --bootstrap-server "$bootstrap" --create --topic jobs --partitions 12 >/dev/null
  # A group that has offsets gets its partitions with its first heartbeat.
  for round in $(seq -1 "$round_count"); do
    "$peer" tool consumer.group.ShareGroupCommand --bootstrap-server "$bootstrap" --group "round$round" --topic jobs \
      --reset-offsets --to-earliest --execute >/dev/null &
  done
  "$peer" tool ProducerPerformance --bootstrap-server "$bootstrap" --topic jobs --num-records "$record_count" \
    --record-size "${RECORD_BYTES:-1024}" --throughput -1 --command-property acks=all "${producer_properties[@]}" >"$directory/$1-fill.log"
  wait
}

wait_for_upload() {
  local id
  for ((id = 0; id < broker_count; id++)); do
    until curl -sf "127.0.0.1:$((port + 102 + 4 * id))/metrics" | grep -E '^tidelog_log_unuploaded_bytes 0(\.0)?$' >/dev/null; do
      sleep 0.5
    done
  done
}

measure_group() {
  local before result
  before=$(get_cpu_ticks "$1")
  result=$("$peer" tool ShareConsumerPerformance --bootstrap-server "${bootstraps[$1]}" --topic jobs --group "round$2" \
    --num-records "$record_count" --threads 8 --timeout 120000 --hide-header | tail -n 1)
  echo "$before $(get_cpu_ticks "$1") ${result//,/ }" | awk -v name="$1" -v round="$2" -v hertz="$(getconf CLK_TCK)" '{
    printf "%s %s: %d records, %.0f/s, CPU us/record: brokers %.3f, all %.3f, steal %.1f s\n", name, round < 1 ? "warm-up" : round,
      $(NF - 1), $(NF - 2), ($4 - $1) / hertz * 1e6 / $(NF - 1), ($5 - $2) / hertz * 1e6 / $(NF - 1), ($6 - $3) / hertz }'
}

mkdir "$directory"
trap '"$peer" stop "$directory/kafka"; "$tidelog" down --dir "$directory/tidelog" >/dev/null; rm -rf "$directory"/{kafka,tidelog}' EXIT
readonly replica_count=$((broker_count < 3 ? broker_count : 3))
printf '%s\n' "share.coordinator.state.topic.replication.factor=$replica_count" \
  "share.coordinator.state.topic.min.isr=$((replica_count > 1 ? 2 : 1))" >"$directory/kafka.properties"
KAFKA_EXTRA_CONFIG=$directory/kafka.properties KAFKA_BASE_PORT=$((port + 950)) KAFKA_CPUS=$cpus \
  "$peer" start "$directory/kafka" "$broker_count" >/dev/null
# shellcheck disable=SC2086 # CLUSTER_OPTIONS has several words.
taskset -c "$cpus" "$tidelog" up --dir "$directory/tidelog" --port "$port" --brokers "$broker_count" --controllers 1 --detach \
  --set flush.interval.ms=2000 ${CLUSTER_OPTIONS:-} >/dev/null
(fill_topic kafka) &
(fill_topic tidelog)
wait
wait_for_upload
for round in $(seq -1 "$round_count"); do
  measure_group tidelog "$round"
  measure_group kafka "$round"
done
