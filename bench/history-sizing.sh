#!/usr/bin/env bash
# Runs the history on a simulated clock, with sizes in place of payloads. See docs/history.md.
#
# Usage: bench/history-sizing.sh [KEY=VALUE...]
# The keys are the history.* settings and those that HistorySizing declares.
set -euo pipefail
cd "$(dirname "$0")/.."

mvn --batch-mode --quiet --projects storage --also-make -DskipTests package \
  dependency:build-classpath -Dmdep.outputFile=target/classpath.txt >&2
exec "${JAVA_HOME:+$JAVA_HOME/bin/}java" -XX:+UseSerialGC -Xmx5g --sun-misc-unsafe-memory-access=allow \
  -cp "storage/target/test-classes:storage/target/classes:$(<storage/target/classpath.txt)" \
  io.tidelog.storage.history.HistorySizing "$@"
