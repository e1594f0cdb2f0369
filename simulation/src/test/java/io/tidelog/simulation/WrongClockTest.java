package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three brokers starts with a clock that is 8 days off, and keeps it. */
class WrongClockTest {
  @ParameterizedTest
  @ValueSource(longs = {8, -8})
  void neitherAdvancesNorDelaysRetention(long skewDays) {
    var scenario =
        new Scenario(
            3,
            1,
            1 << 20,
            Map.of("history.index.interval.ms", "2000", "history.poll.interval.ms", "1000"));
    SimulatedCluster cluster = scenario.cluster;
    cluster.getBroker(1).killProcess(false);
    cluster.restartBroker(1);
    cluster.getBroker(1).getProcess().setWallTimeOffsetMs(TimeUnit.DAYS.toMillis(skewDays));
    cluster.getScheduler().runFor(10_000);
    cluster
        .getScheduler()
        .awaitResult(
            cluster.createTopic(
                "expiring", 8, Map.of("retention.ms", "60000"), Collections.nCopies(8, 0)));
    var workload = new Workload(cluster, 20, 2_000);
    cluster.getScheduler().runFor(5_000);
    workload.finishProducers();
    List<ReferenceLog> references =
        cluster.getReferences().stream()
            .filter(reference -> !reference.equals(scenario.getReference()))
            .toList();

    cluster.getScheduler().runFor(30_000);
    references.forEach(reference -> assertEquals(0, reference.getLogStartOffset()));
    cluster.getScheduler().runFor(60_000);
    references.forEach(
        reference -> assertEquals(reference.getEndOffset(), reference.getLogStartOffset()));
    assertEquals(8, references.stream().filter(reference -> reference.getEndOffset() > 0).count());
  }
}
