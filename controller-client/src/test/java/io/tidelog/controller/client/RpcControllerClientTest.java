package io.tidelog.controller.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.EventLoopGroup;
import io.tidelog.common.Address;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ControllerProtocol.LeaderTerm;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.rpc.RpcException;
import io.tidelog.rpc.RpcServer;
import io.tidelog.rpc.Transport;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RpcControllerClientTest {
  /** Leads once {@code leaderTerm} completes, and answers commands once {@code result} does. */
  private final class FakeController {
    final CompletableFuture<LeaderTerm> leaderTerm = new CompletableFuture<>();
    final CompletableFuture<CommandResult> result = new CompletableFuture<>();
    final CompletableFuture<Command> received = new CompletableFuture<>();
    final AtomicInteger remainingFailureCount = new AtomicInteger();
    final Address address;
    volatile boolean endsLongPolls;

    FakeController() {
      var server = new RpcServer(group, new Settings(Map.of()));
      server.addHandler(
          ControllerProtocol.AWAIT_LEADER_TERM, known -> known == 0 ? leaderTerm : endLongPoll());
      server.addHandler(
          ControllerProtocol.SUBMIT,
          command -> {
            received.complete(command);
            return remainingFailureCount.getAndDecrement() > 0
                ? CompletableFuture.failedFuture(new IOException("The log is busy"))
                : result;
          });
      address = server.startListening(0);
    }

    private CompletableFuture<LeaderTerm> endLongPoll() {
      return endsLongPolls
          ? leaderTerm.thenApplyAsync(
              term -> term, CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS))
          : new CompletableFuture<>();
    }
  }

  private static final Command COMMAND = new BrokerCommand.AllocateProducerIds(1);
  private static final CommandResult RESULT =
      new CommandResult(CommandResult.Status.OK, "", 5, 6, List.of());

  private final EventLoopGroup group = Transport.createGroup("test", 1);
  private final FakeController first = new FakeController();
  private final FakeController second = new FakeController();
  private final RpcControllerClient client =
      new RpcControllerClient(
          new Settings(Map.of("controller.addresses", first.address + "," + second.address)),
          group.next());

  @AfterEach
  void closeGroup() {
    Transport.closeGroup(group);
  }

  @Test
  void resendsToANewLeaderWhileTheOldOneIsSilent() throws Exception {
    CompletableFuture<CommandResult> result = client.submitCommand(COMMAND);
    first.leaderTerm.complete(new LeaderTerm(1, "cluster"));
    assertEquals(COMMAND, first.received.get());
    second.result.complete(RESULT);
    second.leaderTerm.complete(new LeaderTerm(2, "cluster"));
    assertEquals(RESULT, result.get());
    assertNull(client.getLastError());
  }

  @Test
  void reachesALeaderThatALongerListAdds() throws Exception {
    var added = new FakeController();
    added.result.complete(RESULT);
    added.leaderTerm.complete(new LeaderTerm(1, "cluster"));
    first.leaderTerm.complete(
        LeaderTerm.NONE.withAddresses(List.of(first.address, second.address, added.address)));

    assertEquals(RESULT, client.submitCommand(COMMAND).get(20, TimeUnit.SECONDS));
  }

  @Test
  void reachesAnAddedLeaderAfterTheRemainingControllerHasChangedItsNodeId() throws Exception {
    var added = new FakeController();
    List<Address> addresses = List.of(second.address, added.address);
    first.leaderTerm.completeExceptionally(new IOException("The controller was removed"));
    second.endsLongPolls = true;
    second.leaderTerm.complete(new LeaderTerm(1, "cluster").withAddresses(addresses));
    added.leaderTerm.complete(new LeaderTerm(2, "cluster").withAddresses(addresses));
    added.result.complete(RESULT);

    assertEquals(RESULT, client.submitCommand(COMMAND).get(30, TimeUnit.SECONDS));
    assertEquals(addresses, client.getControllerAddresses());
  }

  @Test
  void hasContactOnlyAfterAControllerHasAnswered() throws Exception {
    assertFalse(client.hasControllerContact());
    first.leaderTerm.complete(new LeaderTerm(1, "cluster"));
    first.result.complete(RESULT);
    assertEquals(RESULT, client.submitCommand(COMMAND).get());
    assertTrue(client.hasControllerContact());
  }

  @Test
  void sendsNothingToALeaderOfAnotherCluster() throws Exception {
    CompletableFuture<CommandResult> result = client.submitCommand(COMMAND);
    first.leaderTerm.complete(new LeaderTerm(1, "cluster"));
    first.received.get();

    second.leaderTerm.complete(new LeaderTerm(2, "other"));
    while (client.getLastError() == null) {
      Thread.sleep(10);
    }
    first.result.complete(RESULT);

    assertEquals(RESULT, result.get());
    assertEquals(RESULT, client.submitCommand(COMMAND).get());
    assertFalse(second.received.isDone());
    assertTrue(client.getLastError().contains("clusterId=other, expected cluster"));
  }

  @Test
  void sendsNothingToALeaderOfAnUnsupportedRelease() throws Exception {
    CompletableFuture<CommandResult> result = client.submitCommand(COMMAND);
    first.leaderTerm.complete(new LeaderTerm(1, "cluster", false, List.of()));
    while (client.getLastError() == null) {
      Thread.sleep(10);
    }
    assertTrue(client.getLastError().contains("runs release 0.2.0"));

    second.result.complete(RESULT);
    second.leaderTerm.complete(new LeaderTerm(2, "cluster"));

    assertEquals(RESULT, result.get());
    assertFalse(first.received.isDone());
  }

  @Test
  void retriesAFailedCall() throws Exception {
    first.remainingFailureCount.set(2);
    first.result.complete(RESULT);
    first.leaderTerm.complete(new LeaderTerm(1, "cluster"));
    assertEquals(RESULT, client.submitCommand(COMMAND).get());
    assertFalse(second.received.isDone());
  }

  @Test
  void failsAQueryButNoCommandThatTheLeaderKeepsRejecting() throws Exception {
    first.remainingFailureCount.set(Integer.MAX_VALUE);
    first.result.complete(RESULT);
    first.leaderTerm.complete(new LeaderTerm(1, "cluster"));
    CompletableFuture<CommandResult> result = client.submitCommand(COMMAND);

    var query = client.runQuery(new ClusterQuery.DescribeCluster());

    var error = assertThrows(ExecutionException.class, () -> query.get(30, TimeUnit.SECONDS));
    assertEquals(RpcException.Kind.REMOTE_ERROR, ((RpcException) error.getCause()).getKind());
    first.remainingFailureCount.set(0);
    assertEquals(RESULT, result.get());
  }

  @Test
  void cancelsUnansweredCallsWhenClosed() {
    CompletableFuture<CommandResult> result = client.submitCommand(COMMAND);
    client.close();
    assertThrows(CancellationException.class, result::get);
  }
}
