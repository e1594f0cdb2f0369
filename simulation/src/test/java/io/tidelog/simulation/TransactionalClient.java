package io.tidelog.simulation;

import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.Futures;
import io.tidelog.broker.transaction.EmbeddedTransactions;
import io.tidelog.broker.transaction.EmbeddedTransactions.Answer;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Topic;
import io.tidelog.simulation.RetryingProducer.Library;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * Commits, aborts and abandons the transactions of one transactional id. Like the real clients,
 * JAVA uses an epoch per transaction, and LIBRDKAFKA adds its partitions itself and keeps its
 * epoch.
 */
final class TransactionalClient {
  private static final int TRANSACTION_TIMEOUT_MS = 3000;
  private static final long REQUEST_TIMEOUT_MS = 2000;
  private static final long BACKOFF_MS = 100;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final ClientOracle oracle;
  private final ClientConnections connections;
  private final Library library;
  private final String transactionalId;
  private final List<TopicPartition> partitions;
  private List<RetryingProducer> producers;
  private Answer identity;
  private boolean stopRequested;
  private boolean stopped;

  TransactionalClient(
      SimulatedCluster cluster,
      ClientOracle oracle,
      Library library,
      String transactionalId,
      List<TopicPartition> partitions) {
    this.cluster = cluster;
    this.oracle = oracle;
    this.library = library;
    this.transactionalId = transactionalId;
    this.partitions = partitions;
    random = cluster.getRandom();
    connections = new ClientConnections(cluster, library);
    scheduleStep(this::initializeProducer);
  }

  TopicPartition getCoordinatorPartition() {
    return new TopicPartition(
        Topic.TRANSACTION_STATE, CoordinatorTopic.getPartitionIndex(transactionalId));
  }

  void requestStop() {
    stopRequested = true;
  }

  boolean isStopped() {
    return stopped;
  }

  /** Sometimes waits until the transactional id and the producer have expired. */
  private void scheduleStep(Runnable step) {
    cluster
        .getClientProcess()
        .scheduleMs(
            random.nextLong(random.nextInt(20) == 0 ? AgedWorkload.MAX_IDLE_MS : 500),
            () -> {
              stopped = stopRequested;
              if (!stopped) {
                step.run();
              }
            });
  }

  private void initializeProducer() {
    callCoordinator(
        coordinator -> coordinator.initializeProducer(transactionalId, TRANSACTION_TIMEOUT_MS),
        this::continueAs);
  }

  private void continueAs(Answer newIdentity) {
    if (!newIdentity.equals(identity)) {
      identity = newIdentity;
      producers =
          partitions.stream()
              .map(
                  partition ->
                      new RetryingProducer(
                          cluster,
                          oracle,
                          connections,
                          library,
                          partition,
                          identity,
                          transactionalId))
              .toList();
    }
    scheduleStep(this::beginTransaction);
  }

  private void beginTransaction() {
    if (library == Library.JAVA) {
      sendRecords();
    } else {
      Answer producer = identity;
      List<Long> partitionIds =
          partitions.stream().map(name -> oracle.findDestination(name).partitionId()).toList();
      callCoordinator(
          coordinator -> coordinator.addPartitions(transactionalId, producer, partitionIds),
          _ -> sendRecords());
    }
  }

  private void sendRecords() {
    var transaction = new ClientOracle.Transaction();
    List<CompletableFuture<Boolean>> sends =
        Stream.generate(() -> cluster.drawElement(producers).sendRecord(transaction))
            .limit(random.nextInt(1, 6))
            .toList();
    cluster
        .getClientProcess()
        .onCompletion(
            Futures.mapConcurrently(sends, send -> send),
            outcomes -> {
              if (outcomes.contains(false) || random.nextInt(10) == 0) {
                cluster.getTrace().countPath("transaction.abandoned");
                scheduleStep(this::initializeProducer);
              } else {
                endTransaction(transaction, random.nextInt(3) > 0);
              }
            },
            error -> cluster.getTrace().checkError(error.toString()));
  }

  private void endTransaction(ClientOracle.Transaction transaction, boolean commit) {
    Answer producer = identity;
    var ended = new AtomicBoolean();
    transaction.commitRequested = commit;
    callCoordinator(
        // Without an epoch per transaction, no server can tell a delayed EndTxn from the next one.
        coordinator ->
            library == Library.LIBRDKAFKA && ended.get()
                ? new CompletableFuture<>()
                : coordinator.endTransaction(
                    transactionalId, producer, commit, library == Library.JAVA),
        answer -> {
          cluster.getTrace().countPath(commit ? "transaction.committed" : "transaction.aborted");
          ended.set(true);
          transaction.commitAcknowledged = commit;
          continueAs(answer);
        });
  }

  private void callCoordinator(
      Function<EmbeddedTransactions, CompletableFuture<Answer>> call, Consumer<Answer> onSuccess) {
    SimulatedProcess client = cluster.getClientProcess();
    Runnable retry = () -> client.scheduleMs(BACKOFF_MS, () -> callCoordinator(call, onSuccess));
    int brokerId = connections.findLeaderId(getCoordinatorPartition());
    if (brokerId == Broker.NO_BROKER) {
      retry.run();
      return;
    }
    SimulatedBroker broker = cluster.getBroker(brokerId);
    client.onCompletion(
        cluster
            .getNetwork()
            .callProcess(
                client,
                broker.getProcess(),
                REQUEST_TIMEOUT_MS,
                () -> call.apply(broker.getListener().getTransactions())),
        answer -> {
          cluster.getTrace().countPath("coordinator." + answer.error());
          switch (answer.error()) {
            case NONE -> onSuccess.accept(answer);
            case NOT_COORDINATOR, COORDINATOR_LOAD_IN_PROGRESS, CONCURRENT_TRANSACTIONS ->
                retry.run();
            case PRODUCER_FENCED, INVALID_PRODUCER_ID_MAPPING, INVALID_TXN_STATE ->
                scheduleStep(this::initializeProducer);
            default -> throw new Violation("no false error", "%s got %s", transactionalId, answer);
          }
        },
        _ -> retry.run());
  }
}
