package io.tidelog.metadata.state;

import static io.tidelog.common.Invariants.checkState;

import io.tidelog.common.VolumeServiceList;
import io.tidelog.metadata.history.DefaultCandidates;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.state.HistoryState;
import io.tidelog.metadata.model.Acl;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.AuditEvent;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.EntrySizes;
import io.tidelog.metadata.model.Homes;
import io.tidelog.metadata.model.LinkEntries;
import io.tidelog.metadata.model.StoredTime;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.AuditCommand;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.ClockQuery;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryQuery;
import io.tidelog.metadata.protocol.LinkCommand;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.Query;
import io.tidelog.metadata.protocol.ReaderQuery;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The controller's replicated state machine. Deterministic, without I/O or a clock, and not
 * thread-safe. A malformed or stale command is refused with a status and changes nothing.
 */
public final class ClusterState {

  private Tables tables = new Tables();

  /** Returns the version of the last command, or 0. */
  public long getVersion() {
    return tables.changes.getVersion();
  }

  public int getFeatureLevel() {
    return ActiveFeatureLevel.getLevel(tables.topics.getEntries());
  }

  /** Returns a read-only view, valid until the next {@link #loadSnapshot}. */
  public FleetTable getFleet() {
    return tables.fleet;
  }

  /** Returns a read-only view, valid until the next {@link #loadSnapshot}. */
  public PartitionTable getPartitions() {
    return tables.partitions;
  }

  /** Returns a view, valid until the next {@link #loadSnapshot}. */
  public Placement getPlacement() {
    return new Placement(tables);
  }

  /** Returns a view, valid until the next {@link #loadSnapshot}. */
  public AdmissionRules getAdmissionRules() {
    return new AdmissionRules(tables);
  }

  public @Nullable Topic findTopic(int topicNumber) {
    return tables.findTopic(topicNumber);
  }

  public @Nullable Topic findTopicById(UUID topicId) {
    return tables.topics.findTopicById(topicId);
  }

  /** Returns the key-value entries that every broker receives. */
  public Map<String, byte[]> getEntries() {
    return tables.topics.getEntries();
  }

  public boolean containsAcl(Acl acl) {
    return tables.acls.getAcls().containsAcl(acl);
  }

  public Homes getHomes() {
    return Homes.readEntry(tables.topics.getEntries());
  }

  public VolumeServiceList getVolumeServices() {
    return VolumeServiceList.readEntry(tables.topics.getEntries());
  }

  /** Returns the topics whose deletion has begun. */
  public List<Topic> listDeletingTopics() {
    return tables.topics.getTopics().stream()
        .filter(topic -> topic.isDeleting() && !topic.deleted())
        .toList();
  }

  /** Returns the latest {@link SupervisorCommand.AdvanceDeletionClock}, or one of zeros. */
  public SupervisorCommand.AdvanceDeletionClock getDeletionClock() {
    return new SupervisorCommand.AdvanceDeletionClock(
        tables.deletions.getClockMs(), tables.deletions.getGraceMs());
  }

  public boolean hasRestorableDeletion() {
    return !tables.deletions.isEmpty();
  }

  Tables getTables() {
    return tables;
  }

  /** Returns the topic configs that {@code command} would write. */
  public Map<String, String> listRestoredLimits(OperatorCommand.UndoDeletion command) {
    return new DeletionTransitions(tables).listRestoredLimits(command);
  }

  /** Returns the topics whose partitions have the group and transaction coordinators. */
  public List<Topic> listInternalTopics() {
    return tables.topics.listInternalTopics();
  }

  /** Returns the partitions of the internal topics by their owner. */
  public Map<Long, List<Long>> groupInternalIdsByWalEpoch() {
    return tables.groupInternalIdsByWalEpoch();
  }

  /**
   * Returns how many partitions have been looked up or iterated over since the last {@link
   * #loadSnapshot}, except in images. It measures work independently of the machine.
   */
  public long getPartitionReadCount() {
    return tables.partitions.getReadCount();
  }

  public boolean hasUserTopic() {
    return tables.topics.hasUserTopic();
  }

  public @Nullable StoredTime findStoredTime() {
    return tables.storedTime;
  }

  /** Returns the expiry time of the latest index update or orphan scan, or 0. */
  public long getLatestJobTimeMs() {
    return tables.history.getLatestJobTimeMs();
  }

  public boolean isInternalPartition(long partitionId) {
    return tables.topics.isInternalPartition(partitionId);
  }

  /** Sets the id of a new cluster. Without this call, the first registration sets it. */
  public void assignClusterId(UUID id) {
    tables.fleet.setClusterId(BrokerTransitions.createClusterId(id));
  }

  /** Sets the level of a new cluster, before a broker receives an update. */
  public void assignFeatureLevel(int level) {
    tables.topics.raiseFeatureLevel(level);
  }

  /** Applies the command of {@code version}, which must exceed the current version. */
  public CommandResult applyCommand(long version, Command command) {
    if (command instanceof AuditCommand.Audited audited) {
      CommandResult result = applyCommand(version, audited.command());
      tables.audit.addEvents(audited.selectEvents(result));
      return result;
    }
    checkState(
        version > getVersion(),
        "version=%d does not exceed the current version=%d",
        version,
        getVersion());
    DefaultCandidates previousDefaults =
        command instanceof BrokerCommand.RegisterBroker
                || command instanceof SupervisorCommand.RemoveBroker
            ? tables.staticDefaults.getCandidates()
            : null;
    tables.changes.beginVersion(version);
    CommandResult result = applyTransition(version, command);
    tables.conflicts.recordCommand(
        command,
        result,
        previousDefaults != null && previousDefaults.equals(tables.staticDefaults.getCandidates()));
    return result;
  }

  private CommandResult applyTransition(long version, Command command) {
    try {
      return switch (command) {
        case BrokerCommand brokerCommand -> tables.createResult(applyBrokerCommand(brokerCommand));
        case SupervisorCommand supervisorCommand ->
            tables.createResult(applySupervisorCommand(supervisorCommand));
        case OperatorCommand operatorCommand -> applyOperatorCommand(operatorCommand);
        case TopicCommand topicCommand -> new TopicTransitions(tables).applyCommand(topicCommand);
        case LinkCommand linkCommand -> new LinkTransitions(tables).applyCommand(linkCommand);
        case HistoryCommand historyCommand -> applyHistoryCommand(historyCommand);
        case AuditCommand.RecordEvents(List<AuditEvent> events) -> {
          tables.audit.addEvents(events);
          yield tables.createResult(0);
        }
        case AuditCommand.Audited _ -> throw new AssertionError("applyCommand unwraps it");
      };
    } catch (CommandRefusedException e) {
      CommandResult.Item refusal = e.toItem();
      return new CommandResult(refusal.status(), refusal.message(), version, 0, List.of());
    }
  }

  public <R> R runQuery(Query<R> query) {
    return switch (query) {
      case ClusterQuery<R> clusterQuery ->
          query.getResultType().cast(new ClusterQueries(tables).answerQuery(clusterQuery));
      case HistoryQuery<R> historyQuery -> tables.history.answerQuery(historyQuery);
      case ClockQuery<R> _, ReaderQuery _ ->
          throw new IllegalArgumentException("Only a controller leader answers " + query);
    };
  }

  /**
   * Returns a computation of the query's result at the current version that any thread may run, or
   * null if {@link #runQuery} only copies references to what it returns.
   */
  public <R> @Nullable Supplier<R> prepareScan(Query<R> query) {
    if (query instanceof ClusterQuery.GetUpdate(long knownVersion, boolean omitsAcls)) {
      var update = new PreparedUpdate(tables, Broker.NO_BROKER, knownVersion, omitsAcls);
      return update.isFull() ? () -> query.getResultType().cast(update.buildUpdate()) : null;
    }
    if (query instanceof ClusterQuery.ListAuditEvents list) {
      Supplier<ClusterQuery.AuditEvents> scan = tables.audit.prepareQuery(list);
      return () -> query.getResultType().cast(scan.get());
    }
    if (query instanceof HistoryQuery.FindJob
        || query instanceof HistoryQuery.DescribeSizes
        || query instanceof HistoryQuery.DescribeHistory) {
      HistoryState history = tables.createHistoryImage();
      return () -> history.answerQuery((HistoryQuery<R>) query);
    }
    return null;
  }

  /** Returns, in O(1), whether a change after {@code knownVersion} concerns the broker. */
  public boolean hasUpdate(int brokerId, long knownVersion) {
    return tables.changes.hasRouteChangeAfter(knownVersion)
        || hasUrgentUpdate(brokerId, knownVersion);
  }

  /** Like {@link #hasUpdate}, but ignores the moves between other brokers. */
  public boolean hasUrgentUpdate(int brokerId, long knownVersion) {
    return tables.changes.hasUrgentChangeAfter(brokerId, knownVersion);
  }

  /** Like {@link #hasUpdate}, but only for the WALs and partitions in which it has a role. */
  public boolean hasOwnUpdate(int brokerId, long knownVersion) {
    return tables.changes.hasOwnChangeAfter(brokerId, knownVersion);
  }

  /**
   * Returns the changes after {@code knownVersion} that concern the broker, in O(their number). The
   * update is full if {@code knownVersion} is 0 or too old, and may be empty.
   */
  public ClusterUpdate getUpdate(int brokerId, long knownVersion) {
    return prepareUpdate(brokerId, knownVersion).buildUpdate();
  }

  /** Like {@link #getUpdate}, but leaves the work that grows with the partitions to any thread. */
  public PreparedUpdate prepareUpdate(int brokerId, long knownVersion) {
    return new PreparedUpdate(tables, brokerId, knownVersion, /* omitsAcls= */ false);
  }

  /** Returns all state. */
  public byte[] encodeSnapshot() {
    return captureSnapshot().encodeSnapshot();
  }

  public SnapshotImage captureSnapshot() {
    return Snapshots.captureTables(tables, tables.topics.getEntries());
  }

  /** Returns the entries that a backup encrypts: the credentials of SCRAM users and of links. */
  public Map<String, byte[]> getCredentialEntries() {
    return tables.topics.selectEntries(ClusterState::isCredentialKey);
  }

  public SnapshotImage captureSnapshotWithoutCredentials() {
    return Snapshots.captureTables(
        tables, tables.topics.selectEntries(key -> !isCredentialKey(key)));
  }

  /** Adds the entries that the loaded snapshot has omitted. */
  public void addEntries(Map<String, byte[]> omittedEntries) {
    Map<String, byte[]> entries = new HashMap<>(tables.topics.getEntries());
    entries.putAll(omittedEntries);
    tables.topics.replaceEntries(entries);
  }

  private static boolean isCredentialKey(String key) {
    return key.startsWith(EntrySizes.CREDENTIAL_KEY_PREFIX)
        || key.startsWith(LinkEntries.CREDENTIALS_KEY_PREFIX);
  }

  /** Replaces all state, or changes nothing if the snapshot cannot be read. */
  public void loadSnapshot(InputStream stream) throws IOException {
    tables = Snapshots.readTables(stream);
  }

  /** Loads a snapshot that the cluster may have moved past: it keeps only what is in objects. */
  public void loadBackup(InputStream stream) throws IOException {
    loadSnapshot(stream);
    RestoreTransition.applyRestore(tables);
  }

  /** Returns the objects that this version no longer refers to and that await their deletion. */
  public Set<ObjectId> getUnlinkedObjectIds() {
    return tables.history.getUnlinkedObjectIds();
  }

  private long applyBrokerCommand(BrokerCommand command) {
    switch (command) {
      case BrokerCommand.RegisterBroker register -> {
        long brokerEpoch = new BrokerTransitions(tables).registerBroker(register);
        new TopicDefaultTransitions(tables).adoptStaticDefaults();
        return brokerEpoch;
      }
      case BrokerCommand.AllocateProducerIds(int count, boolean needsOwnRange) -> {
        return new BrokerTransitions(tables).allocateProducerIds(count, needsOwnRange);
      }
      case BrokerCommand.CommitWalEnd commit -> {
        return new WalTransitions(tables).commitWalEnd(commit);
      }
      case BrokerCommand.CommitHandoffs commit -> {
        return new HandoffTransitions(tables).commitHandoffs(commit);
      }
      case BrokerCommand.OpenWal(long walEpoch) -> new WalTransitions(tables).openWal(walEpoch);
      case BrokerCommand.OpenDegradedWal(long walEpoch, Set<String> unopenedVolumeIds) ->
          new WalTransitions(tables).openDegradedWal(walEpoch, unopenedVolumeIds);
      case BrokerCommand.RetireWal(long walEpoch, boolean failed) ->
          new WalTransitions(tables).retireWal(walEpoch, failed);
      case BrokerCommand.RetireSlowWal(long walEpoch) ->
          new WalTransitions(tables).retireSlowWal(walEpoch);
      case BrokerCommand.DropWalReplicas(long walEpoch, Set<String> volumeIds) ->
          new WalTransitions(tables).dropReplicas(walEpoch, volumeIds);
      case BrokerCommand.AbortHandoffs abort ->
          new HandoffTransitions(tables).abortHandoffs(abort.handoffs());
    }
    return 0;
  }

  private long applySupervisorCommand(SupervisorCommand command) {
    switch (command) {
      case SupervisorCommand.VolumeCommand volumeCommand -> {
        return new VolumeTransitions(tables).applyCommand(volumeCommand);
      }
      case SupervisorCommand.AssignWal assign -> {
        return new WalTransitions(tables).assignWal(assign);
      }
      case SupervisorCommand.AssignReplicatedWal assign -> {
        return new WalTransitions(tables).assignReplicatedWal(assign);
      }
      case SupervisorCommand.BeginHandoffs begin -> {
        return new HandoffTransitions(tables).beginHandoffs(begin.moves());
      }
      case SupervisorCommand.AdvanceDeletionClock advance -> {
        return new DeletionTransitions(tables).advanceClock(advance);
      }
      case SupervisorCommand.FenceBroker fence -> new BrokerTransitions(tables).fenceBroker(fence);
      case SupervisorCommand.SetDegradation set ->
          new BrokerTransitions(tables).setDegradation(set);
      case SupervisorCommand.CompleteDrain(int brokerId, long brokerEpoch) -> {
        new BrokerTransitions(tables).completeDrain(brokerId, brokerEpoch);
        tables.history.cancelJobs(brokerEpoch);
      }
      case SupervisorCommand.RemoveBroker(int brokerId, long brokerEpoch) -> {
        new BrokerTransitions(tables).removeBroker(brokerId, brokerEpoch);
        new TopicDefaultTransitions(tables).adoptStaticDefaults();
      }
      case SupervisorCommand.AssignRecoverer assign ->
          new WalTransitions(tables).assignRecoverer(assign);
      case SupervisorCommand.DetachWal(long walEpoch, long holderEpoch) ->
          new WalTransitions(tables).detachWal(walEpoch, holderEpoch);
      case SupervisorCommand.AssignFollowers assign ->
          new WalTransitions(tables).assignFollowers(assign.brokerEpochByWalEpoch());
      case SupervisorCommand.RecordCoordinatorState record ->
          tables.partitions.setCoordinatorState(record.state());
      case SupervisorCommand.StoreTime(StoredTime time) -> tables.storedTime = time;
      case SupervisorCommand.RemoveWal(long walEpoch) ->
          new WalTransitions(tables).removeWal(walEpoch);
    }
    return 0;
  }

  private CommandResult applyOperatorCommand(OperatorCommand command) {
    switch (command) {
      case OperatorCommand.DrainBrokers(List<Integer> brokerIds, _) -> {
        new BrokerTransitions(tables).drainBrokers(brokerIds);
        tables.drains.recordDrains(brokerIds, getVersion());
      }
      case OperatorCommand.ConfirmTime _ ->
          throw new CommandRefusedException(
              CommandResult.Status.INVALID, "Only a controller leader handles " + command);
      case OperatorCommand.CancelDrains(List<Integer> brokerIds, _) -> {
        new BrokerTransitions(tables).cancelDrains(brokerIds);
        tables.drains.recordCancellations(brokerIds);
      }
      case OperatorCommand.DeclareVolumesLost(Set<String> volumeIds, _) ->
          new WalTransitions(tables).declareVolumesLost(volumeIds);
      case OperatorCommand.SetVolumeServices(VolumeServiceList services) ->
          new VolumeTransitions(tables).setServices(services);
      case OperatorCommand.UndoDeletion undo -> new DeletionTransitions(tables).undoDeletion(undo);
      case OperatorCommand.PurgeDeletions purge ->
          new DeletionTransitions(tables).purgeDeletions(purge);
      case OperatorCommand.AbandonWal(long walEpoch, _) ->
          new WalTransitions(tables).abandonWal(walEpoch);
    }
    return tables.createResult(0);
  }

  private CommandResult applyHistoryCommand(HistoryCommand command) {
    if (command instanceof HistoryCommand.CommitFlush flush) {
      tables.fleet.requireHeldWal(flush.walEpoch(), flush.holderEpoch());
    }
    return tables.history.applyCommand(command, getVersion());
  }
}
