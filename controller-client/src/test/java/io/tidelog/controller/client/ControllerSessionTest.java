package io.tidelog.controller.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.Address;
import io.tidelog.common.ManualScheduler;
import io.tidelog.controller.client.ControllerProtocol.Heartbeat;
import io.tidelog.controller.client.ControllerProtocol.UpdatePoll;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.BrokerHealth;
import io.tidelog.metadata.model.BrokerLoad;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.Query;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.state.ClusterState;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ControllerSessionTest {
  private record Delivery(long brokerEpoch, ClusterUpdate update) {}

  private static final Address ADDRESS = new Address("127.0.0.1", 1);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final ClusterState state = new ClusterState();
  private final List<Heartbeat> heartbeats = new ArrayList<>();
  private final List<Delivery> deliveries = new ArrayList<>();
  private final List<UpdatePoll> polls = new ArrayList<>();
  private final SessionClient client =
      new SessionClient() {
        @Override
        public CompletableFuture<CommandResult> submitCommand(Command command) {
          return CompletableFuture.completedFuture(
              state.applyCommand(state.getVersion() + 1, command));
        }

        @Override
        public <R> CompletableFuture<R> runQuery(Query<R> query) {
          return CompletableFuture.completedFuture(state.runQuery(query));
        }

        @Override
        public CompletableFuture<Void> sendHeartbeat(Heartbeat heartbeat) {
          heartbeats.add(heartbeat);
          return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<ClusterUpdate> pollUpdate(UpdatePoll poll) {
          polls.add(poll);
          var update = new CompletableFuture<ClusterUpdate>();
          scheduler.scheduleMs(
              10, () -> update.complete(state.getUpdate(poll.brokerId(), poll.knownVersion())));
          return update;
        }
      };
  private boolean progressing = true;
  private final ControllerSession session =
      new ControllerSession(
          new ControllerSession.Identity(7, "host", ADDRESS, ADDRESS, "", 1000),
          scheduler,
          scheduler,
          () -> this.progressing,
          new Random(1),
          client,
          () -> new BrokerLoad(List.of(), 1, 2, BrokerHealth.UNMEASURED),
          () -> null,
          (epoch, update) -> () -> deliveries.add(new Delivery(epoch, update)));

  @BeforeEach
  void startSession() {
    session.startSession();
    scheduler.runFor(1900);
  }

  @Test
  void reportsLoadInEveryFifthHeartbeatUntilClosed() {
    session.close();
    scheduler.runFor(1000);
    assertEquals(10, heartbeats.size());
    assertEquals(2, heartbeats.stream().filter(heartbeat -> heartbeat.load() != null).count());
  }

  @Test
  void reportsAReadersViewCheckUntilItExpires() {
    assertEquals(0, polls.stream().filter(UpdatePoll::hasRecentViewCheck).count());

    session.getViewFreshness().recordViewCheck(scheduler.getTimeNs());
    polls.clear();
    scheduler.runFor(1000);

    assertEquals(50, polls.stream().takeWhile(UpdatePoll::hasRecentViewCheck).count());
    assertEquals(100, polls.size());
  }

  @Test
  void isSilentWhileItsSchedulerMakesNoProgress() {
    progressing = false;
    heartbeats.clear();
    scheduler.runFor(1000);
    assertEquals(List.of(), heartbeats);
    assertEquals(ControllerSession.NO_EPOCH, session.getLiveEpoch());

    progressing = true;
    scheduler.runFor(1000);
    assertEquals(5, heartbeats.size());
    assertEquals(session.getBrokerEpoch(), session.getLiveEpoch());
  }

  @Test
  void deliversTheFenceThenAFullUpdateOfANewRegistration() {
    long firstEpoch = session.getBrokerEpoch();
    client.submitCommand(new SupervisorCommand.FenceBroker(7, firstEpoch)).join();
    deliveries.clear();
    scheduler.runFor(100);
    assertEquals(firstEpoch, deliveries.get(0).brokerEpoch());
    assertEquals(Broker.Phase.FENCED, deliveries.get(0).update().brokers().getFirst().phase());
    assertTrue(session.getBrokerEpoch() > firstEpoch);
    assertEquals(session.getBrokerEpoch(), deliveries.get(1).brokerEpoch());
    assertTrue(deliveries.get(1).update().full());
    assertEquals(session.getBrokerEpoch(), heartbeats.getLast().brokerEpoch());
  }

  @Test
  void waitsBeforeReplacingAnotherProcessWithTheSameId() {
    long otherEpoch =
        client
            .submitCommand(
                new BrokerCommand.RegisterBroker(
                    7, new UUID(1, 2), "other", ADDRESS, ADDRESS, "", 1000))
            .join()
            .value();
    scheduler.runFor(1000);
    assertEquals(ControllerSession.NO_EPOCH, session.getBrokerEpoch());
    scheduler.runFor(3000);
    assertTrue(session.getBrokerEpoch() > otherEpoch);
  }
}
