package io.tidelog.tools.scenario;

import com.google.errorprone.annotations.FormatMethod;
import io.tidelog.tools.bench.BenchOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Translates a plan into the options of the load generator. The stock clients have topics of their
 * own, on the same brokers, so that they can join real groups and verify all that they write.
 *
 * @param overrides arguments of {@code tidelog bench} that replace those of the plan
 */
record Loads(Plan plan, String runId, double stockMbPerSecond, List<String> overrides) {
  static final String TOPIC_PREFIX = "day-";

  /** A replay starts this far back in each broker's data, which is beyond the default hot cache. */
  private static final double REPLAY_DISTANCE_MB = 1200;

  private static final int MIN_REPLAY_AGE_SECONDS = 45;
  private static final int MAX_REPLAY_AGE_SECONDS = 150;
  private static final int REPLAY_SECONDS = 40;
  private static final int REPLAY_SETUP_SECONDS = 20;
  private static final int RATE_STEP_SECONDS = 5;
  private static final int FULL_TOPIC_COUNT = 1500;
  private static final int LIGHT_PRODUCER_COUNT = 1000;

  /** Each producer connects to every broker, and a process has a limited number of open files. */
  private static final int MAX_GENERATOR_CONNECTION_COUNT = 6000;

  /** Each stock library has one in this many of the topics and partitions. */
  private static final int STOCK_SHARE_DIVISOR = 30;

  BenchOptions createOptions(ScenarioRole part, int generatorIndex) {
    var arguments = new ArrayList<String>();
    int replayAgeSeconds =
        (int)
            Math.clamp(
                REPLAY_DISTANCE_MB * plan.peakBrokerCount() / plan.peakMbPerSecond(),
                MIN_REPLAY_AGE_SECONDS,
                MAX_REPLAY_AGE_SECONDS);
    // The replay's first record outlives the replay, however slowly it reads.
    int retentionSeconds = replayAgeSeconds + REPLAY_SETUP_SECONDS + REPLAY_SECONDS;
    int topicCount =
        Math.max(
            3,
            Math.toIntExact(
                (long) plan.partitionCount() * FULL_TOPIC_COUNT / Plan.FULL_PARTITION_COUNT));
    int stockTopicCount = Math.max(1, topicCount / STOCK_SHARE_DIVISOR);
    int stockPartitionCount = stockTopicCount * plan.partitionCount() / topicCount;
    addArguments(
        arguments,
        "--warmup 0 --duration %d --commit-interval-ms 5000 --topic-config retention.ms=%d",
        plan.scaleSeconds(Phase.END.getStartSecond()),
        // A shortened run keeps the retention, so that a paused consumer does not fall below it.
        1000 * Math.max(retentionSeconds, plan.scaleSeconds(retentionSeconds)));
    if (part == ScenarioRole.JAVA || part == ScenarioRole.LIBRDKAFKA) {
      addArguments(
          arguments,
          "--client %s --topic-prefix %s --topics %d --partitions %d --topic-skew 0",
          part,
          TOPIC_PREFIX + part,
          stockTopicCount,
          stockPartitionCount);
      addArguments(
          arguments,
          "--rate %f --producers 2 --consumers 2 --commit-interval-ms 1000",
          stockMbPerSecond);
    } else {
      addArguments(
          arguments,
          "--client light --topic-prefix %s --topics %d --partitions %d --consumers 1",
          TOPIC_PREFIX + ScenarioRole.LIGHT,
          topicCount - 2 * stockTopicCount,
          plan.partitionCount() - 2 * stockPartitionCount);
      addArguments(
          arguments, "--processes %d --process-index %d", plan.generatorCount(), generatorIndex);
    }
    double generatorMbPerSecond = plan.peakMbPerSecond() / plan.generatorCount();
    if (part == ScenarioRole.REPLAY) {
      addArguments(
          arguments,
          "--groups 1 --rate %f --replay-from %s --duration %d",
          generatorMbPerSecond,
          plan.getTime(Phase.REPLAY.getStartSecond() - replayAgeSeconds),
          plan.scaleSeconds(REPLAY_SECONDS));
    }
    addArguments(
        arguments,
        "--start-time %s",
        plan.getTime(part == ScenarioRole.REPLAY ? Phase.REPLAY.getStartSecond() : 0));
    if (part == ScenarioRole.LIGHT) {
      addArguments(
          arguments,
          "--producers %d --rate %f",
          Math.min(
              Math.ceilDiv(LIGHT_PRODUCER_COUNT, plan.generatorCount()),
              MAX_GENERATOR_CONNECTION_COUNT / plan.peakBrokerCount()),
          generatorMbPerSecond * plan.getLoadShare(0));
      for (int second = RATE_STEP_SECONDS;
          second < Phase.END.getStartSecond();
          second += RATE_STEP_SECONDS) {
        addArguments(
            arguments,
            "--rate-step %d=%f",
            plan.scaleSeconds(second),
            generatorMbPerSecond * plan.getLoadShare(second));
      }
    }
    addArguments(arguments, "--run-id %s", runId + "-" + part);
    arguments.addAll(overrides);
    return BenchOptions.parseArguments(arguments.toArray(String[]::new));
  }

  @FormatMethod
  private static void addArguments(List<String> arguments, String format, Object... values) {
    arguments.addAll(List.of(String.format(Locale.ROOT, format, values).split(" ", -1)));
  }
}
