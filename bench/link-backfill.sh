#!/usr/bin/env bash
# Copies the same topics of Apache Kafka alternately with a link to one Tidelog broker, and with
# MirrorMaker 2 to one Kafka broker. See docs/internals/link-internals.md.
#
# Usage: bench/link-backfill.sh NEW_DIRECTORY PORT ROUND_COUNT [OPTION OF `tidelog bench`...]
# The options fill the source. The clusters use the ports PORT to PORT+999. The link's broker, and
# MirrorMaker with its target, run on the cores COPY_CPUS. CLUSTER_OPTIONS go to `tidelog up`.
set -euo pipefail

(($# >= 3)) || { sed -n '5,7s/^# //p' "$0" >&2; exit 2; }
readonly directory=$1 port=$2 round_count=$3 options=("${@:4}")
root_directory=$(realpath "$(dirname "$0")/..")
readonly tidelog=$root_directory/tidelog peer=$root_directory/bench/kafka-peer/kafka-peer
readonly source_port=$((port + 900)) target_port=$((port + 950))
readonly source=127.0.0.1:$((source_port + 1)) target=127.0.0.1:$((target_port + 1))
readonly java=("${JAVA_HOME:+$JAVA_HOME/bin/}java" -Dorg.slf4j.simpleLogger.defaultLogLevel=error -cp "$("$peer" classpath)")
readonly cpus=${COPY_CPUS:-$(taskset -pc $$ | sed 's/.* //')}
mirror_pid=

stop_copies() {
  [[ -z $mirror_pid ]] || kill -KILL "$mirror_pid"
  mirror_pid=
  "$peer" stop "$directory/target"
  [[ ! -d $directory/tidelog ]] || "$tidelog" down --dir "$directory/tidelog" >/dev/null
  rm -rf "$directory/tidelog" "$directory/target"
}

get_cpu_ticks() {
  sed 's/.*) //' "/proc/$1/stat" | awk '{ print $12 + $13 }'
}

get_steal_ticks() {
  awk '/^cpu / { print $9 }' /proc/stat
}

# Prints the name $1, the rate from $2 ms, the steal ticks $3, and the further pairs of a name and CPU ticks.
print_result() {
  awk -v bytes="$source_bytes" -v hertz="$(getconf CLK_TCK)" 'BEGIN {
    printf "%s: %.0f MB/s, steal %.2f cores, CPU s/GB:", ARGV[1], bytes / ARGV[2] / 1e3, ARGV[3] / hertz / ARGV[2] * 1e3
    for (i = 4; i < ARGC; i += 2) printf " %s %.2f", ARGV[i], ARGV[i + 1] / hertz / bytes * 1e9
    print ""
  }' "$@"
}

start_progress() {
  exec 3< <("${java[@]}" "$root_directory/bench/CopyProgress.java" "$source" "$1" 2>"$directory/progress.log")
  read -r -u 3
}

wait_for_upload() {
  until curl -sf "127.0.0.1:$((port + 102))/metrics" | grep -E '^tidelog_log_unuploaded_bytes 0(\.0)?$' >/dev/null; do
    sleep 0.5
  done
}

# The broker's CPU time includes the link's creation, the WAL and the upload of every byte.
measure_link() {
  local cluster=(--dir "$directory/tidelog") pid start_ticks start_ms elapsed_ms steal_ticks
  # shellcheck disable=SC2086 # CLUSTER_OPTIONS has several words.
  "$tidelog" up "${cluster[@]}" --port "$port" --brokers 1 --controllers 1 --detach \
    --set flush.interval.ms=5000 ${CLUSTER_OPTIONS:-} >/dev/null 2>&1
  pid=$(head -n 1 "$directory/tidelog/nodes/broker-0/pid")
  taskset -apc "$cpus" "$pid" >/dev/null
  start_progress "127.0.0.1:$port"
  start_ticks=$(get_cpu_ticks "$pid")
  "$tidelog" link create backfill "${cluster[@]}" --source "$source" --topics 'backfill.*' >/dev/null &
  read -r -u 3
  start_ms=$(date +%s%3N) steal_ticks=$(get_steal_ticks)
  read -r -u 3
  elapsed_ms=$(($(date +%s%3N) - start_ms)) steal_ticks=$(($(get_steal_ticks) - steal_ticks))
  wait_for_upload
  print_result link "$elapsed_ms" "$steal_ticks" broker $(($(get_cpu_ticks "$pid") - start_ticks))
  if ((round == 1)); then
    "$tidelog" bench "${cluster[@]}" --topic-prefix backfill --replay-from "$fill_time" --groups 1 \
      --client light --duration 600 >"$directory/replay.log" 2>&1
  fi
}

# The CPU time excludes MirrorMaker's start. It keeps the source's codec, as the link does.
measure_mirror_maker() {
  local pid start_ticks broker_ticks start_ms steal_ticks
  KAFKA_BASE_PORT=$target_port KAFKA_CPUS=$cpus KAFKA_HEAP=2g "$peer" start "$directory/target" 1 >/dev/null
  cat >"$directory/mirror.properties" <<END
clusters=a,b
a.bootstrap.servers=$source
b.bootstrap.servers=$target
a->b.enabled=true
a->b.topics=backfill.*
b->a.emit.heartbeats.enabled=false
replication.policy.class=org.apache.kafka.connect.mirror.IdentityReplicationPolicy
tasks.max=4
emit.heartbeats.enabled=false
emit.checkpoints.enabled=false
offset-syncs.topic.location=target
offset.lag.max=10000
a.consumer.max.poll.records=10000
a.consumer.receive.buffer.bytes=-1
b.producer.send.buffer.bytes=-1
b.producer.batch.size=524288
b.producer.linger.ms=50
b.producer.max.request.size=8388608
b.producer.buffer.memory=134217728
b.producer.compression.type=$(sed -nE 's/.*--codec[ =](\w+).*/\1/p' <<<"${options[*]}" | grep . || echo none)
$(printf '%sreplication.factor=1\n' '' {checkpoints,heartbeats,offset-syncs}.topic. {config,offset,status}.storage.)
END
  start_progress "$target"
  taskset -c "$cpus" "${java[@]}" -Xms4g -Xmx4g -XX:+UseParallelGC org.apache.kafka.connect.mirror.MirrorMaker \
    "$directory/mirror.properties" --clusters b >"$directory/mirror.log" 2>&1 &
  mirror_pid=$!
  disown
  pid=$(<"$directory/target/node-1.pid")
  read -r -u 3
  start_ms=$(date +%s%3N) steal_ticks=$(get_steal_ticks)
  start_ticks=$(get_cpu_ticks "$mirror_pid") broker_ticks=$(get_cpu_ticks "$pid")
  read -r -u 3
  print_result mirror-maker $(($(date +%s%3N) - start_ms)) $(($(get_steal_ticks) - steal_ticks)) \
    process $(($(get_cpu_ticks "$mirror_pid") - start_ticks)) its-target $(($(get_cpu_ticks "$pid") - broker_ticks))
}

mkdir "$directory"
trap 'stop_copies; "$peer" stop "$directory/source"; rm -rf "$directory/source"' EXIT
KAFKA_BASE_PORT=$source_port KAFKA_HEAP=2g "$peer" start "$directory/source" 1 >/dev/null
fill_time=$(date -u +%FT%TZ)
"$tidelog" bench --bootstrap "$source" --topic-prefix backfill --groups 0 --warmup 0 "${options[@]}" \
  >"$directory/fill.log" 2>&1
source_bytes=$(stat -c %s "$directory"/source/data-1/backfill*/*.log | awk '{ sum += $1 } END { printf "%.0f", sum }')
echo "source: $((source_bytes / 1000000)) MB"
for round in $(seq "$round_count"); do
  measure_link
  stop_copies
  measure_mirror_maker
  stop_copies
done
