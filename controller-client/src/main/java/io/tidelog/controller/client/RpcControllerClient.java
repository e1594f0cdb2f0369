package io.tidelog.controller.client;

import static io.tidelog.controller.client.ControllerProtocol.NOT_LEADER;

import io.netty.channel.EventLoop;
import io.tidelog.common.Address;
import io.tidelog.common.Completions;
import io.tidelog.common.Scheduler;
import io.tidelog.common.codec.CodecException;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ControllerProtocol.Heartbeat;
import io.tidelog.controller.client.ControllerProtocol.QueryRequest;
import io.tidelog.controller.client.ControllerProtocol.QueryResponse;
import io.tidelog.controller.client.ControllerProtocol.UpdatePoll;
import io.tidelog.metadata.model.Actor;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.protocol.AuditCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.Query;
import io.tidelog.rpc.EventLoopScheduler;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcException;
import io.tidelog.rpc.RpcMethod;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each call to the controller that leads in the highest term. Thread-safe; its state is
 * confined to the event loop, on which futures complete.
 *
 * <p>The client keeps a long poll open to every controller, which answers when it gains or loses
 * the leadership. A new leader therefore gets all unanswered calls at once, even if the old one is
 * frozen, and a slow command is not repeated because of a short timeout.
 *
 * <p>The first leader determines the client's cluster. A leader of another cluster gets no call.
 */
public final class RpcControllerClient implements SessionClient, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RpcControllerClient.class);
  private static final long NO_LEADER_WARNING_INTERVAL_NS = TimeUnit.SECONDS.toNanos(15);
  private static final long CALL_TIMEOUT_MS = 15_000;
  private static final long RETRY_DELAY_MS = 100;

  /** A controller that is reachable answers each poll of its term within this time. */
  private static final long CONTACT_TIMEOUT_NS =
      TimeUnit.MILLISECONDS.toNanos(ControllerProtocol.LEADER_TERM_POLL_MS + 1_000);

  /** How long one leader must keep rejecting a call before that counts as permanent. */
  private static final long REJECTION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  /** The address of each controller's latest poll. */
  private final List<Address> addresses;

  private final SuccessorAddresses successors;
  private final RpcClient rpcClient;
  private final Scheduler scheduler;
  private long[] leaderTerms;
  private final Set<Call<?, ?>> calls = new LinkedHashSet<>();
  private @Nullable Address leader;
  private long leaderTerm = NOT_LEADER;
  private String clusterId = "";
  private volatile @Nullable String lastError;
  private volatile List<Address> currentAddresses;
  private volatile long contactDeadlineNs;

  /** When a leader was last known, or its absence last logged. */
  private long lastWarningResetNs;

  private boolean closed;

  /** {@code eventLoop} belongs to a group from {@link Transport#createGroup}. */
  public RpcControllerClient(Settings settings, EventLoop eventLoop) {
    addresses = new ArrayList<>(settings.getValue(ControllerClientSettings.CONTROLLER_ADDRESSES));
    successors = new SuccessorAddresses(List.copyOf(addresses));
    currentAddresses = successors.getCurrentAddresses();
    if (addresses.isEmpty()) {
      throw new ConfigurationException("Setting controller.addresses has no address");
    }
    rpcClient = new RpcClient(eventLoop, settings);
    scheduler = new EventLoopScheduler(eventLoop, new Object());
    lastWarningResetNs = scheduler.getTimeNs();
    contactDeadlineNs = scheduler.getTimeNs();
    leaderTerms = new long[addresses.size()];
    scheduler.execute(
        () ->
            IntStream.range(0, addresses.size())
                .forEach(index -> pollLeaderTerm(index, NOT_LEADER)));
  }

  @Override
  public CompletableFuture<CommandResult> submitCommand(Command command) {
    return callLeader(ControllerProtocol.SUBMIT, command, result -> result);
  }

  @Override
  public CompletableFuture<CommandResult> submitCommand(Command command, Actor actor) {
    var submission = new ControllerProtocol.Submission(command, actor);
    return startCall(
        new Call<CommandResult, CommandResult>(
            address ->
                rpcClient
                    .callMethod(address, ControllerProtocol.SUBMIT_AS, submission, CALL_TIMEOUT_MS)
                    .exceptionallyCompose(
                        error ->
                            RpcException.isUnknownMethod(Completions.unwrapFailure(error))
                                ? submitWithoutActor(address, command)
                                : CompletableFuture.failedFuture(error)),
            Function.identity(),
            false));
  }

  /** Fails with IllegalArgumentException if the leader rejects the query's arguments. */
  @Override
  public <R> CompletableFuture<R> runQuery(Query<R> query) {
    var request = new QueryRequest(RecordCodec.of(Query.class).encodeValue(query));
    return callLeader(ControllerProtocol.QUERY, request, response -> decodeResult(query, response));
  }

  @Override
  public CompletableFuture<Void> sendHeartbeat(Heartbeat heartbeat) {
    return callLeader(ControllerProtocol.HEARTBEAT, heartbeat, Function.identity());
  }

  @Override
  public CompletableFuture<ClusterUpdate> pollUpdate(UpdatePoll poll) {
    return callLeader(ControllerProtocol.POLL_UPDATE, poll, update -> update);
  }

  /** See {@link ControllerProtocol#IS_BUCKET_PROBE_MISSING}. */
  public CompletableFuture<Boolean> isBucketProbeMissing(String key) {
    return startCall(
        new Call<Boolean, Boolean>(
            address ->
                rpcClient.callMethod(
                    address, ControllerProtocol.IS_BUCKET_PROBE_MISSING, key, CALL_TIMEOUT_MS),
            Function.identity(),
            false));
  }

  @Override
  public List<Address> getControllerAddresses() {
    return currentAddresses;
  }

  @Override
  public boolean hasControllerContact() {
    return scheduler.getTimeNs() - contactDeadlineNs < 0;
  }

  /** Returns the latest failure to reach a controller, to explain a call that does not complete. */
  public @Nullable String getLastError() {
    return lastError;
  }

  /** Closes the connections and cancels the unanswered calls, asynchronously. */
  @Override
  public void close() {
    scheduler.execute(
        () -> {
          closed = true;
          rpcClient.close();
          List.copyOf(calls).forEach(call -> call.result.cancel(false));
        });
  }

  /** Serves a leader of release 0.4.0, which has no audit log. */
  private CompletableFuture<CommandResult> submitWithoutActor(Address address, Command command) {
    return command instanceof AuditCommand
        ? CompletableFuture.failedFuture(new IOException("The leader has no audit log yet"))
        : rpcClient.callMethod(address, ControllerProtocol.SUBMIT, command, CALL_TIMEOUT_MS);
  }

  private static <R> R decodeResult(Query<R> query, QueryResponse response) {
    if (response.error() != null) {
      throw new IllegalArgumentException(response.error());
    }
    return RecordCodec.of(query.getResultType()).decodeValue(response.result());
  }

  private <Q, R, T> CompletableFuture<T> callLeader(
      RpcMethod<Q, R> method, Q request, Function<R, T> convertResponse) {
    return startCall(
        new Call<R, T>(
            address -> rpcClient.callMethod(address, method, request, CALL_TIMEOUT_MS),
            convertResponse,
            method.equals(ControllerProtocol.QUERY)));
  }

  private <T> CompletableFuture<T> startCall(Call<?, T> call) {
    scheduler.execute(
        () -> {
          if (closed) {
            call.result.cancel(false);
            return;
          }
          calls.add(call);
          scheduler.onCompletion(call.result, _ -> calls.remove(call), _ -> calls.remove(call));
          call.sendRequest();
        });
    return call.result;
  }

  private void pollLeaderTerm(int index, long knownTerm) {
    if (closed) {
      return;
    }
    scheduler.onCompletion(
        rpcClient.callMethod(
            addresses.get(index),
            ControllerProtocol.AWAIT_LEADER_TERM,
            knownTerm,
            2 * ControllerProtocol.LEADER_TERM_POLL_MS),
        response -> {
          contactDeadlineNs = scheduler.getTimeNs() + CONTACT_TIMEOUT_NS;
          successors.recordList(response.controllerAddresses());
          long term = verifyLeader(index, response) ? response.term() : NOT_LEADER;
          if (term != NOT_LEADER) {
            successors.recordLeaderList(addresses.get(index), response.controllerAddresses());
          }
          currentAddresses = successors.getCurrentAddresses();
          pollAddedControllers();
          updateLeaderTerm(index, term);
          if (hasChangedNodeId(index)) {
            addresses.set(index, successors.getAddresses().get(index));
            pollLeaderTerm(index, NOT_LEADER);
          } else {
            pollLeaderTerm(index, response.term());
          }
        },
        error -> {
          recordError(error);
          updateLeaderTerm(index, NOT_LEADER);
          addresses.set(index, successors.getAddresses().get(index));
          scheduler.scheduleMs(RETRY_DELAY_MS, () -> pollLeaderTerm(index, NOT_LEADER));
        });
  }

  /** Returns whether the controller at {@code index} is polled under its new node id too. */
  private boolean hasChangedNodeId(int index) {
    Address address = addresses.get(index);
    int nodeId = currentAddresses.indexOf(address);
    return nodeId >= 0
        && !successors.getAddresses().get(index).equals(address)
        && addresses.get(nodeId).equals(address)
        && leaderTerms[nodeId] == leaderTerms[index];
  }

  private void pollAddedControllers() {
    for (int index = addresses.size(); index < successors.getAddresses().size(); index++) {
      addresses.add(successors.getAddresses().get(index));
      leaderTerms = Arrays.copyOf(leaderTerms, addresses.size());
      pollLeaderTerm(index, NOT_LEADER);
    }
  }

  /** Returns whether the controller at {@code index} may be used as the leader. */
  private boolean verifyLeader(int index, ControllerProtocol.LeaderTerm response) {
    if (clusterId.isEmpty()) {
      clusterId = response.clusterId();
    }
    if (response.term() == NOT_LEADER
        || (response.supportedRelease() && clusterId.equals(response.clusterId()))) {
      return true;
    }
    lastError =
        !response.supportedRelease()
            ? ControllerProtocol.describeUnsupportedController(addresses.get(index))
            : "Refused the controller at %s: it has clusterId=%s, expected %s. Check controller.addresses"
                .formatted(addresses.get(index), response.clusterId(), clusterId);
    LOG.error("{}", lastError);
    return false;
  }

  private void recordError(Throwable error) {
    String message = String.valueOf(error.getMessage());
    if (lastError == null
        && error instanceof RpcException rpcError
        && rpcError.getKind() == RpcException.Kind.HANDSHAKE_FAILED) {
      LOG.warn("{}", message);
    }
    lastError = message;
    if (leader == null
        && scheduler.getTimeNs() - lastWarningResetNs > NO_LEADER_WARNING_INTERVAL_NS) {
      lastWarningResetNs = scheduler.getTimeNs();
      LOG.warn(
          "No leader is known among controller.addresses={}. Last error: {}", addresses, message);
    }
  }

  private void updateLeaderTerm(int index, long term) {
    if (leader != null) {
      lastWarningResetNs = scheduler.getTimeNs();
    }
    leaderTerms[index] = term;
    int leaderIndex = 0;
    for (int candidate = 1; candidate < leaderTerms.length; candidate++) {
      if (leaderTerms[candidate] > leaderTerms[leaderIndex]) {
        leaderIndex = candidate;
      }
    }
    if (leaderTerms[leaderIndex] != leaderTerm) {
      leaderTerm = leaderTerms[leaderIndex];
      leader = leaderTerm == NOT_LEADER ? null : addresses.get(leaderIndex);
      LOG.debug("The controller leader is {} in term={}", leader, leaderTerm);
      List.copyOf(calls).forEach(Call::sendRequest);
    }
  }

  private final class Call<R, T> {
    final CompletableFuture<T> result = new CompletableFuture<>();
    private final Function<Address, CompletableFuture<R>> send;
    private final Function<R, T> convertResponse;

    /** False for a call whose failure would leave its effect unknown. */
    private final boolean failsIfRejected;

    private int attemptCount;
    private long rejectingTerm = NOT_LEADER;
    private long rejectionStartTimeNs;

    Call(
        Function<Address, CompletableFuture<R>> send,
        Function<R, T> convertResponse,
        boolean failsIfRejected) {
      this.failsIfRejected = failsIfRejected;
      this.send = send;
      this.convertResponse = convertResponse;
    }

    /** Replaces the current attempt. Without a leader, the call waits for the next one. */
    void sendRequest() {
      int attempt = ++attemptCount;
      if (leader != null && !result.isDone()) {
        scheduler.onCompletion(
            send.apply(leader), this::completeCall, error -> scheduleRetry(attempt, error));
      }
    }

    private void completeCall(R response) {
      try {
        result.complete(convertResponse.apply(response));
      } catch (IllegalArgumentException | CodecException e) {
        result.completeExceptionally(e);
      }
    }

    /** An oversized or undecodable message is rejected at every attempt. */
    private void trackRejection(Throwable error) {
      if (!(error instanceof RpcException rpcError)
          || (rpcError.getKind() != RpcException.Kind.REMOTE_ERROR
              && rpcError.getKind() != RpcException.Kind.LIMIT_EXCEEDED)) {
        rejectingTerm = NOT_LEADER;
      } else if (rejectingTerm != leaderTerm) {
        rejectingTerm = leaderTerm;
        rejectionStartTimeNs = scheduler.getTimeNs();
      } else if (scheduler.getTimeNs() - rejectionStartTimeNs >= REJECTION_TIMEOUT_NS) {
        rejectionStartTimeNs = scheduler.getTimeNs();
        LOG.warn("A call to the controller leader keeps failing: {}", error.getMessage());
        if (failsIfRejected) {
          result.completeExceptionally(error);
        }
      }
    }

    private void scheduleRetry(int attempt, Throwable error) {
      recordError(error);
      if (attempt == attemptCount) {
        trackRejection(error);
      }
      scheduler.scheduleMs(
          RETRY_DELAY_MS,
          () -> {
            if (attempt == attemptCount) {
              sendRequest();
            }
          });
    }
  }
}
