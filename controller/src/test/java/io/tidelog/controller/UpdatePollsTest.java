package io.tidelog.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.Address;
import io.tidelog.common.ManualScheduler;
import io.tidelog.controller.client.ControllerProtocol.UpdatePoll;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.state.ClusterState;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UpdatePollsTest {
  /** Makes a full update too large for the state's thread. */
  private static final int BROKER_COUNT = 100;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final ClusterState state = new ClusterState();
  private final List<Runnable> scans = new ArrayList<>();
  private final UpdatePolls polls =
      new UpdatePolls(
          scheduler, state, new DeferredTasks(scheduler), new Workers(scheduler, scans::add));

  @BeforeEach
  void registerBrokers() {
    IntStream.range(0, BROKER_COUNT).forEach(this::registerBroker);
  }

  @Test
  void aFullUpdateDelaysNoOtherAndHasTheStateOfItsVersion() {
    CompletableFuture<ClusterUpdate> full = pollUpdate(0, 0);
    CompletableFuture<ClusterUpdate> incremental = pollUpdate(1, state.getVersion());

    registerBroker(BROKER_COUNT);
    polls.onStateChanged();

    assertEquals(1, scheduler.awaitResult(incremental).brokers().size());
    assertFalse(full.isDone());
    scans.forEach(Runnable::run);
    assertEquals(BROKER_COUNT, full.join().version());
    assertEquals(BROKER_COUNT, full.join().brokers().size());
  }

  @Test
  void aRepeatedPollReplacesTheFullUpdateThatWaitsForTheScanner() {
    CompletableFuture<ClusterUpdate> first = pollUpdate(0, 0);
    CompletableFuture<ClusterUpdate> repeated = pollUpdate(0, 0);

    scans.forEach(Runnable::run);

    assertTrue(first.isCompletedExceptionally());
    assertTrue(repeated.join().full());
  }

  private CompletableFuture<ClusterUpdate> pollUpdate(int brokerId, long knownVersion) {
    var response = polls.pollUpdate(new UpdatePoll(brokerId, knownVersion, knownVersion));
    scheduler.runFor(1);
    return response;
  }

  private void registerBroker(int brokerId) {
    var address = new Address("127.0.0.1", 1000 + brokerId);
    var _ =
        state.applyCommand(
            state.getVersion() + 1,
            new BrokerCommand.RegisterBroker(
                brokerId, new UUID(0, brokerId), "host-" + brokerId, address, address));
  }
}
