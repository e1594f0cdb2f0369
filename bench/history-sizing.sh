#!/usr/bin/env bash
# Runs the history on a simulated clock, with sizes in place of payloads. See docs/internals/history.md.
#
# Usage: bench/history-sizing.sh [KEY=VALUE...]
# The keys are the history.* settings and those that HistorySizing declares.
#
#        bench/history-sizing.sh --payloads [FILE...]
# Uses real payloads to count stored bytes and reads, or stores the lines of each FILE.
set -euo pipefail
cd "$(dirname "$0")/.."

main=HistorySizing
if [[ ${1:-} == --payloads ]]; then
  main=HistoryCosts
  shift
fi

mvn --batch-mode --quiet --projects history --also-make -DskipTests package \
  dependency:build-classpath -Dmdep.outputFile=target/classpath.txt >&2
# Data objects have no content here, so RootEditor would warn at every attempt to trim an extent.
exec "${JAVA_HOME:+$JAVA_HOME/bin/}java" -XX:+UseSerialGC -Xmx5g --sun-misc-unsafe-memory-access=allow \
  -Dorg.slf4j.simpleLogger.log.io.tidelog.history.maintenance.RootEditor=error \
  -cp "history/target/test-classes:history/target/classes:$(<history/target/classpath.txt)" \
  "io.tidelog.history.$main" "$@"
