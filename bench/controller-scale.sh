#!/usr/bin/env bash
# Measures each step of a controller leader on a simulated clock. See docs/guides/controllers.md.
#
# Usage: bench/controller-scale.sh [PARTITIONS BROKERS JOINING_BROKERS]
set -euo pipefail
cd "$(dirname "$0")/.."

mvn --batch-mode --quiet --projects controller --also-make -DskipTests package \
  dependency:build-classpath -Dmdep.outputFile=target/classpath.txt >&2
# The heap also holds the simulated brokers and the bucket.
exec "${JAVA_HOME:+$JAVA_HOME/bin/}java" -XX:+UseParallelGC -Xms6g -Xmx6g -XX:+AlwaysPreTouch \
  -XX:+UseCompactObjectHeaders --sun-misc-unsafe-memory-access=allow -Dorg.slf4j.simpleLogger.defaultLogLevel=error \
  -cp "controller/target/test-classes:controller/target/classes:$(<controller/target/classpath.txt)" \
  io.tidelog.controller.scale.ControllerScale "${1:-1000000}" "${2:-600}" "${3:-100}"
