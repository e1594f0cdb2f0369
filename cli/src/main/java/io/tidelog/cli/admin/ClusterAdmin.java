package io.tidelog.cli.admin;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.EventLoopGroup;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ConditionalSubmission;
import io.tidelog.controller.client.RpcControllerClient;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterStatus.BrokerStatus;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.ConditionalCommand;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.Precondition;
import io.tidelog.metadata.protocol.Query;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.rpc.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Blocking administrative operations on a cluster's controllers. Thread-safe. Failures are
 * OperationExceptions.
 */
public final class ClusterAdmin implements AutoCloseable {
  private static final Duration DEFAULT_CALL_TIMEOUT = Duration.ofSeconds(30);

  private final EventLoopGroup group = Transport.createGroup("admin", 1);
  private final RpcControllerClient client;
  private final Duration callTimeout;

  @GuardedBy("this")
  private ClusterView view = ClusterView.EMPTY;

  public ClusterAdmin(Settings settings) {
    this(settings, DEFAULT_CALL_TIMEOUT);
  }

  /** {@code callTimeout} limits how long each call waits for a controller leader's answer. */
  public ClusterAdmin(Settings settings, Duration callTimeout) {
    this.callTimeout = callTimeout;
    client = new RpcControllerClient(settings, group.next());
  }

  public ControllerClient getClient() {
    return client;
  }

  public <R> R runQuery(Query<R> query) {
    return awaitResult(client.runQuery(query));
  }

  /** Returns the result of {@code command}, or throws if the controller refuses it. */
  @CanIgnoreReturnValue
  public CommandResult submitCommand(Command command) {
    CommandResult result =
        awaitResult(
            command instanceof ConditionalCommand conditional
                    && conditional.precondition().equals(Precondition.NONE)
                ? ConditionalSubmission.submitCommand(client, conditional)
                : client.submitCommand(command));
    if (result.status() != CommandResult.Status.OK) {
      throw new OperationException("The controller refused the command: " + result.message() + ".");
    }
    return result;
  }

  public ClusterStatus describeCluster() {
    return runQuery(new ClusterQuery.DescribeCluster());
  }

  /** Returns the current topics and owners. Later calls transfer only the changes. */
  public synchronized ClusterView fetchView() {
    view = view.applyUpdate(runQuery(new ClusterQuery.GetUpdate(view.version())));
    return view;
  }

  /** Returns the partitions that have a tail in the WAL. */
  public List<Partition> listWalPartitions(long walEpoch) {
    return runQuery(new ClusterQuery.ListWalPartitions(walEpoch)).partitions();
  }

  /** Starts to drain the brokers, and returns at once. */
  public void requestDrain(List<Integer> brokerIds) {
    submitCommand(new OperatorCommand.DrainBrokers(brokerIds));
  }

  /**
   * Drains the brokers, and returns once their partitions have other owners and their WALs are
   * uploaded. For a failed broker, that is the end of its takeover.
   *
   * @param checkCancellation runs between polls, and throws to stop waiting
   */
  public void drainBrokers(
      List<Integer> brokerIds,
      Duration timeout,
      Consumer<String> progress,
      Runnable checkCancellation) {
    var reporter = new ProgressReporter(progress);
    Set<Long> drainingEpochs = new HashSet<>();
    BooleanSupplier advanceDrain =
        () -> {
          checkCancellation.run();
          var drain = new DrainProgress(describeCluster(), brokerIds);
          drain
              .listBrokers(Broker.Phase.DRAINING)
              .forEach(broker -> drainingEpochs.add(broker.brokerEpoch()));
          // A broker that registers again is ACTIVE again, with a new brokerEpoch.
          List<Broker> activeBrokers = drain.listBrokers(Broker.Phase.ACTIVE);
          for (Broker broker : activeBrokers) {
            if (!drainingEpochs.add(broker.brokerEpoch())) {
              throw new OperationException(
                  "The drain of broker " + broker.brokerId() + " was cancelled.");
            }
          }
          if (!activeBrokers.isEmpty()) {
            requestDrain(activeBrokers.stream().map(Broker::brokerId).toList());
          }
          if (!drain.isComplete()) {
            reporter.reportLine("Draining: " + drain.describeRemainingWork());
          }
          return drain.isComplete();
        };
    if (!Polling.pollUntil(timeout, advanceDrain)) {
      throw new OperationException(
          "Timed out after %d s waiting until brokers %s have drained: %s."
              .formatted(
                  timeout.toSeconds(),
                  brokerIds,
                  new DrainProgress(describeCluster(), brokerIds).describeRemainingWork()));
    }
  }

  /** Returns the ids of the ACTIVE brokers, in ascending order. */
  public List<Integer> listActiveBrokerIds() {
    return listIds(describeCluster().brokers(), Broker.Phase.ACTIVE).stream().sorted().toList();
  }

  /** Drains a broker, and returns once it has registered again and accepts partitions. */
  public void restartBroker(int brokerId, Duration timeout, Consumer<String> progress) {
    long previousEpoch =
        findBroker(brokerId)
            .orElseThrow(
                () -> new OperationException("The cluster has no broker " + brokerId + "."))
            .broker()
            .brokerEpoch();
    requestDrain(List.of(brokerId));
    var reporter = new ProgressReporter(progress);
    Polling.waitUntil(
        "broker " + brokerId + " has drained and its process manager has started it again",
        timeout,
        () -> {
          Optional<BrokerStatus> status = findBroker(brokerId);
          reporter.reportLine(
              status
                  .filter(current -> current.broker().phase() == Broker.Phase.DRAINING)
                  .map(
                      _ ->
                          "Draining: "
                              + new DrainProgress(describeCluster(), List.of(brokerId))
                                  .describeRemainingWork())
                  .orElse("Waiting for the new process"));
          return status
              .filter(
                  current -> current.broker().brokerEpoch() > previousEpoch && current.hasOpenWal())
              .isPresent();
        });
  }

  /** Assigns a partition to a broker, and returns its id at once. */
  @CanIgnoreReturnValue
  public long requestMove(String topicName, int partitionIndex, int brokerId) {
    if (brokerId < 0) {
      throw new OperationException("The cluster has no broker " + brokerId + ".");
    }
    Topic topic = fetchView().topicsByName().get(topicName);
    if (topic == null) {
      throw new OperationException("The cluster has no topic '" + topicName + "'.");
    }
    if (partitionIndex < 0 || partitionIndex >= topic.partitionCount()) {
      throw new OperationException(
          "Topic %s has partitions 0 to %d, not %d."
              .formatted(topicName, topic.partitionCount() - 1, partitionIndex));
    }
    long partitionId = PartitionIds.of(topic.topicNumber(), partitionIndex);
    submitCommand(new TopicCommand.ReassignPartitions(Map.of(partitionId, brokerId)));
    return partitionId;
  }

  /** Moves a partition, and returns once {@code brokerId} owns it. */
  public void movePartition(String topicName, int partitionIndex, int brokerId, Duration timeout) {
    long partitionId = requestMove(topicName, partitionIndex, brokerId);
    Polling.waitUntil(
        "broker " + brokerId + " owns " + topicName + "-" + partitionIndex,
        timeout,
        () -> {
          ClusterView current = fetchView();
          Partition partition = current.findPartition(partitionId);
          if (partition == null) {
            throw new OperationException("Topic " + topicName + " was deleted during the move.");
          }
          return current.getLeaderId(partition) == brokerId;
        });
  }

  @Override
  public void close() {
    client.close();
    Transport.closeGroup(group);
  }

  private Optional<BrokerStatus> findBroker(int brokerId) {
    return describeCluster().brokers().stream()
        .filter(status -> status.broker().brokerId() == brokerId)
        .findFirst();
  }

  private static List<Integer> listIds(List<BrokerStatus> brokers, Broker.Phase phase) {
    return brokers.stream()
        .map(BrokerStatus::broker)
        .filter(broker -> broker.phase() == phase)
        .map(Broker::brokerId)
        .toList();
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.orTimeout(callTimeout.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof TimeoutException)) {
        throw new OperationException("The controller rejected the request: " + e.getMessage());
      }
      String lastError = client.getLastError();
      throw new OperationException(
          "No controller leader answered within "
              + callTimeout.toSeconds()
              + " s."
              + (lastError == null
                  ? ""
                  : " Last error: " + TextFormats.formatCause(lastError) + "."),
          e.getCause());
    }
  }
}
