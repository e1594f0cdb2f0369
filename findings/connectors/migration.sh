# Sourced with $scenario set. Runs MirrorMaker 2 with the settings of docs/migration.md, which it reads beside LAUNCHER.
report_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
source "$report_directory/../clients/cluster.sh"
install_python
install_jars "$directory/mirror" org.apache.kafka:connect-mirror:4.4.0 org.apache.kafka:connect-mirror-client:4.4.0
start_kafka 1
kafka=$bootstrap
start_tidelog --brokers 1 --controllers 1 --set broker/memory.bytes=1536MiB --set auto.create.topics.enable=false
sed -n '/^```properties/,/^```$/{/^```/d;p}' "$(dirname "$launcher")/docs/migration.md" |
  sed "s/kafka.example.com:9092/$kafka/; s/tidelog.example.com:9092/$bootstrap/; s/:8083/:$((port + 980))/" \
    >"$directory/mm2.properties" || exit_undecided "docs/migration.md was not found beside the launcher"
exit_with_verdict "$python" "$report_directory/migration_records.py" "$kafka" "$bootstrap" "$scenario" "$trigger" "$directory/mirror.log" \
  "$java" -Xmx512m -XX:TieredStopAtLevel=1 -Dorg.slf4j.simpleLogger.defaultLogLevel=warn \
  -cp "$("$kafka_peer" classpath):$directory/mirror/*" org.apache.kafka.connect.mirror.MirrorMaker \
  "$directory/mm2.properties" --clusters tidelog
