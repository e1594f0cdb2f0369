package io.tidelog.cli.diagnosis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.broker.diagnostics.Diagnostics;
import io.tidelog.broker.diagnostics.Diagnostics.ClientRate;
import io.tidelog.broker.diagnostics.Diagnostics.Rebalance;
import io.tidelog.broker.diagnostics.Diagnostics.VolumeStall;
import io.tidelog.common.Address;
import io.tidelog.common.VolumeServiceList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiagnosisTest {
  private static final VolumeServiceList SERVICES =
      new VolumeServiceList(
          0,
          List.of(
              new VolumeServiceList.Member(
                  new Address("disk-0", 9093), "a", VolumeServiceList.Phase.ACTIVE)));

  @Test
  void tellsASlowVolumeFromASlowBroker() {
    assertEquals(
        List.of(
            "The writes of brokers 0, 1 to volume service 0 at disk-0:9093 stalled for 7.5 s of 25.0 s, for up to 300 ms at a time. The last stall ended 2 s ago.",
            "The writes of broker 2 to every volume stalled for 4.0 s of 25.0 s, for up to 300 ms at a time. The last stall ended 2 s ago."),
        listCauses(
            createStalls(7500, 0),
            createStalls(7000, 900),
            createStalls(4100, 4000),
            createStalls(400, 0)));
  }

  @Test
  void namesAClientWhoseTrafficIsSpreadOverTheBrokers() {
    Diagnostics[] brokers = new Diagnostics[4];
    Arrays.setAll(
        brokers,
        index -> createClients(createRate("noisy\n", 1e6), createRate("local-" + index, 1.1e6)));

    Finding finding = combineNodes(brokers).findings().getFirst();
    assertEquals(
        "Client 'noisy\n' of User:app at 10.0.0.1 has 47% of the produced bytes: 4.0 MB/s in, 0.0 kB/s out and 40 requests/s.",
        finding.cause());
    assertTrue(finding.formatText().contains("noisy\\u000a"));
    assertEquals(List.of(), listCauses(createClients(createRate("only", 1e9))));
    assertEquals(
        List.of(), listCauses(createClients(createRate("first", 2e6), createRate("second", 1e6))));
  }

  @Test
  void reportsAStoreOnlyIfManyRequestsAreSlow() {
    assertEquals(List.of(), listCauses(createObjectRequests(99, 5), createObjectRequests(0, 1)));
    Diagnosis diagnosis = combineNodes(createObjectRequests(6, 0), createObjectRequests(0, 4));

    assertEquals(Finding.Kind.SLOW_OBJECT_STORE, diagnosis.findings().getFirst().kind());
    assertEquals(
        List.of(
            new Diagnosis.LatencyRow(
                "Object store: put for flush", 10, 500 * 5 / 6.0, 987.5, 4, 1, 995)),
        diagnosis.latencies());
  }

  @Test
  void reportsRepeatedRebalancesButNotTheStartOfALargeGroup() {
    List<Rebalance> rebalances = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      rebalances.add(new Rebalance(index * 100L, "starting", "Adding new member " + index));
    }
    for (int index = 0; index < 4; index++) {
      rebalances.add(
          new Rebalance(index * 10_000L, "flapping", "consumer poll timeout has expired."));
      rebalances.add(new Rebalance(index * 10_000L + 1, "flapping", "Adding new member " + index));
    }

    assertEquals(
        List.of(
            "Group 'flapping' has rebalanced 8 times in 10 minutes, last at 1970-01-01T00:00:30Z. A recent reason: consumer poll timeout has expired."),
        listCauses(new Diagnostics(List.of(), List.of(), List.of(), List.of(), rebalances)));
  }

  private static List<String> listCauses(Diagnostics... nodes) {
    return combineNodes(nodes).findings().stream().map(Finding::cause).toList();
  }

  private static Diagnosis combineNodes(Diagnostics... nodes) {
    return Diagnosis.combineNodes(
        IntStream.range(0, nodes.length)
            .boxed()
            .collect(Collectors.toMap(index -> index, index -> nodes[index])),
        List.of(),
        SERVICES);
  }

  private static Diagnostics createStalls(long... stalledMsByService) {
    List<VolumeStall> stalls =
        IntStream.range(0, stalledMsByService.length)
            .mapToObj(
                index ->
                    new VolumeStall(
                        "service-" + index, stalledMsByService[index], 25_000, 300, 2000))
            .toList();
    return new Diagnostics(List.of(), List.of(), stalls, List.of(), List.of());
  }

  private static Diagnostics createClients(ClientRate... rates) {
    return new Diagnostics(List.of(rates), List.of(), List.of(), List.of(), List.of());
  }

  private static ClientRate createRate(String clientId, double bytesPerSecond) {
    return new ClientRate(
        new Diagnostics.Client(clientId, "User:app", "10.0.0.1"), bytesPerSecond, 0, 10, 0, 1);
  }

  private static Diagnostics createObjectRequests(long fastCount, long slowCount) {
    var latency =
        new Diagnostics.Latency(
            Diagnostics.Operation.OBJECT_REQUEST,
            "put for flush",
            List.of(500.0, 1000.0, Double.POSITIVE_INFINITY),
            List.of(fastCount, slowCount, 0L));
    return new Diagnostics(List.of(), List.of(latency), List.of(), List.of(), List.of());
  }
}
