package io.tidelog.broker.reader;

import io.tidelog.common.Scheduler;
import io.tidelog.controller.client.ControllerProtocol.UpdatePoll;
import io.tidelog.controller.client.ControllerSession;
import io.tidelog.controller.client.SessionClient;
import io.tidelog.controller.client.ViewFreshness;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.Reader;
import io.tidelog.metadata.protocol.ReaderQuery;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A reader's session with the controllers: it follows their state without a registration, and
 * reports the reader in exchange for the list of all readers. Confined to its scheduler, except for
 * the getters.
 */
public final class ReaderSession {
  private static final Logger LOG = LoggerFactory.getLogger(ReaderSession.class);

  private final Scheduler scheduler;
  private final SessionClient client;
  private final Supplier<Reader> describeReader;
  private final BooleanSupplier isServing;
  private final Function<ClusterUpdate, CompletableFuture<Void>> applyUpdate;
  private final Runnable onAssignmentChanged;
  private final ViewFreshness viewFreshness;
  private volatile Map<Integer, Broker> readersByNodeId = Map.of();
  private volatile Set<Long> hotPartitionIds = Set.of();
  private volatile int desiredCount;
  private volatile boolean listed;

  /** The leader lists the reader while {@code isServing}. */
  public ReaderSession(
      Scheduler scheduler,
      SessionClient client,
      Supplier<Reader> describeReader,
      BooleanSupplier isServing,
      Function<ClusterUpdate, CompletableFuture<Void>> applyUpdate,
      Runnable onAssignmentChanged) {
    this.scheduler = scheduler;
    this.client = client;
    this.describeReader = describeReader;
    this.isServing = isServing;
    this.applyUpdate = applyUpdate;
    this.onAssignmentChanged = onAssignmentChanged;
    viewFreshness = new ViewFreshness(client::hasControllerContact);
  }

  public void startSession() {
    viewFreshness.recordRegistration(scheduler.getTimeNs());
    Broker self = describeReader.get().toBroker();
    readersByNodeId = Map.of(self.brokerId(), self);
    pollUpdate(self.brokerId(), 0);
    sendReport();
  }

  public ViewFreshness getViewFreshness() {
    return viewFreshness;
  }

  /** Returns at least one reader. The map keeps its identity until it changes. */
  public Map<Integer, Broker> getReaders() {
    return readersByNodeId;
  }

  Set<Long> getHotPartitionIds() {
    return hotPartitionIds;
  }

  int getDesiredCount() {
    return desiredCount;
  }

  /** Returns whether the leader's latest list had this reader. */
  boolean isListed() {
    return listed;
  }

  private void pollUpdate(int nodeId, long knownVersion) {
    long sendTimeNs = scheduler.getTimeNs();
    scheduler.onCompletion(
        client.pollUpdate(new UpdatePoll(nodeId, knownVersion, knownVersion)),
        update ->
            scheduler.onCompletion(
                applyUpdate.apply(update),
                _ -> {
                  viewFreshness.recordUpdate(sendTimeNs);
                  pollUpdate(nodeId, update.version());
                },
                ReaderSession::logClosedClient),
        ReaderSession::logClosedClient);
  }

  private void sendReport() {
    long sendTimeNs = scheduler.getTimeNs();
    Reader self = describeReader.get();
    Runnable scheduleNext =
        () -> scheduler.scheduleTick(ControllerSession.HEARTBEAT_INTERVAL_MS, this::sendReport);
    scheduler.onCompletion(
        client.runQuery(new ReaderQuery.ReportReader(self, !isServing.getAsBoolean())),
        answer -> {
          viewFreshness.recordHeartbeat(sendTimeNs, scheduler.getTimeNs());
          applyList(self, answer);
          scheduleNext.run();
        },
        // A controller of release 0.3.0 rejects the query.
        _ -> scheduleNext.run());
  }

  private void applyList(Reader self, ReaderQuery.Readers answer) {
    Map<Integer, Broker> readers = new TreeMap<>(answer.complete() ? Map.of() : readersByNodeId);
    answer.readers().stream()
        .map(Reader::toBroker)
        .forEach(reader -> readers.put(reader.brokerId(), reader));
    if (readers.isEmpty()) {
      readers.put(self.toBroker().brokerId(), self.toBroker());
    }
    desiredCount = answer.complete() ? answer.desiredCount() : readers.size();
    if (!readers.equals(readersByNodeId)) {
      LOG.info(
          "The readers are {}",
          readers.keySet().stream().map(nodeId -> nodeId - Reader.FIRST_NODE_ID).toList());
      readersByNodeId = Collections.unmodifiableMap(readers);
      onAssignmentChanged.run();
    }
    if (answer.complete() && !answer.hotPartitionIds().equals(hotPartitionIds)) {
      hotPartitionIds = answer.hotPartitionIds();
      onAssignmentChanged.run();
    }
    listed = answer.readers().stream().anyMatch(reader -> reader.readerId() == self.readerId());
  }

  private static void logClosedClient(Throwable error) {
    LOG.debug("The controller client is closed", error);
  }
}
