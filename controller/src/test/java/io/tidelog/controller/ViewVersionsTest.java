package io.tidelog.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.Address;
import io.tidelog.common.ManualScheduler;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Reader;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import java.util.List;
import org.junit.jupiter.api.Test;

class ViewVersionsTest {
  private static final long VERSION = 10;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final ViewVersions views = new ViewVersions(scheduler);

  @Test
  void awaitsAnIsolatedBrokerUntilItsWalIsFenced() {
    views.recordPoll(0, VERSION - 1, false);
    scheduler.runFor(60_000);
    assertEquals(List.of("broker 0"), listStaleViews(Broker.Phase.ACTIVE));

    var wal = new Wal(7, "volume", 1, Wal.Phase.REVOKED, 1, 8, Wal.UNKNOWN_END);
    assertEquals(List.of("the former writer of WAL 7"), listStaleViews(Broker.Phase.FENCED, wal));
    assertEquals(List.of(), listStaleViews(Broker.Phase.FENCED, wal.withEndPosition(0)));
  }

  @Test
  void awaitsOtherNodesWhileTheyTrustTheirLastPoll() {
    scheduler.runFor(3500);
    views.recordPoll(0, VERSION - 1, false);
    views.recordPoll(Reader.FIRST_NODE_ID + 2, VERSION - 1, false);
    scheduler.runFor(3499);
    assertEquals(List.of("broker 0", "reader 2"), listStaleViews(Broker.Phase.FENCED));

    scheduler.runFor(1);
    assertEquals(List.of(), listStaleViews(Broker.Phase.FENCED));
  }

  @Test
  void aNewLeaderAwaitsTheNodesThatItDoesNotKnow() {
    assertEquals(2, listStaleViews(Broker.Phase.ACTIVE).size());
    views.recordPoll(0, VERSION, false);
    assertEquals(1, listStaleViews(Broker.Phase.ACTIVE).size());

    scheduler.runFor(3500);
    assertEquals(List.of(), listStaleViews(Broker.Phase.ACTIVE));
  }

  @Test
  void awaitsTheExpiryOfAReadersComparisonWithAFormerView() {
    scheduler.runFor(3500);
    views.recordPoll(0, VERSION - 1, false);
    views.recordPoll(0, VERSION, true);
    scheduler.runFor(499);
    views.recordPoll(0, VERSION + 1, true);
    assertEquals(List.of("broker 0"), listStaleViews(Broker.Phase.ACTIVE));

    scheduler.runFor(1);
    assertEquals(List.of(), listStaleViews(Broker.Phase.ACTIVE));
    views.recordPoll(0, VERSION + 2, true);
    assertEquals(List.of(), listStaleViews(Broker.Phase.ACTIVE));
  }

  @Test
  void awaitsTheExpiryOfAFormerWritersLastFenceRead() {
    scheduler.runFor(3500);
    views.onCommandApplied(new BrokerCommand.CommitWalEnd(7, 8, 0));
    scheduler.runFor(999);
    assertEquals(List.of("the former writer of WAL 7"), listStaleViews(Broker.Phase.FENCED));

    scheduler.runFor(1);
    assertEquals(List.of(), listStaleViews(Broker.Phase.FENCED));
  }

  private List<String> listStaleViews(Broker.Phase phase, Wal... wals) {
    var address = new Address("localhost", 1);
    return views.listStaleViews(
        VERSION, List.of(new Broker(0, 1, "host", address, address, phase)), List.of(wals));
  }
}
