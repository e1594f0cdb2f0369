package io.tidelog.simulation;

import io.tidelog.cloud.object.FakeObjectStore;
import io.tidelog.cloud.service.FakeVolumeService;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.ManualScheduler;
import io.tidelog.common.settings.Settings;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.metadata.state.ClusterState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** The nodes, the services and the reference logs of one run, on one thread and one clock. */
final class SimulatedCluster {
  /** The simulated time within which a cluster without faults must reach any expected state. */
  private static final long PROGRESS_TIMEOUT_MS = 300_000;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final Trace trace = new Trace(scheduler);
  private final List<SimulatedBroker> brokers = new ArrayList<>();
  private final List<ReferenceLog> references = new ArrayList<>();
  private final RandomGenerator random;
  private final ClusterConfiguration configuration;
  private final Settings settings;
  private final SimulatedNetwork network;
  private final FakeVolumeService volumes;
  private final FakeObjectStore objects;
  private final SimulatedController controller;
  private final SimulatedProcess clientProcess;
  private final SimulatedControllerClient operator;
  private SimulatedSource source;

  private SimulatedReaderNode reader;

  /** Returns once every broker has an open WAL. */
  SimulatedCluster(RandomGenerator random, ClusterConfiguration configuration) {
    this.random = random;
    this.configuration = configuration;
    trace.printMessage(configuration);
    settings = new Settings(configuration.settings());
    network = new SimulatedNetwork(scheduler, random, trace);
    volumes = new FakeVolumeService(scheduler, random, configuration.settings());
    objects = new FakeObjectStore(scheduler, random);
    clientProcess = createProcess("client");
    operator = new SimulatedControllerClient(this, clientProcess);
    controller = new SimulatedController(this);
    controller.addCommandListener(this::updateReferences);
    controller.addCommandListener(this::checkCommitEpoch);
    controller.electLeader();
    for (int brokerId = 0; brokerId < configuration.brokerCount(); brokerId++) {
      brokers.add(new SimulatedBroker(this, brokerId));
    }
    runUntil("every broker has a WAL", this::hasAllWalsOpen);
  }

  ManualScheduler getScheduler() {
    return scheduler;
  }

  Trace getTrace() {
    return trace;
  }

  RandomGenerator getRandom() {
    return random;
  }

  ClusterConfiguration getConfiguration() {
    return configuration;
  }

  Settings getSettings() {
    return settings;
  }

  /** Spreads the brokers over volume.service.zones. */
  String getZone(int brokerId) {
    List<String> zones = settings.getValue(VolumeSettings.SERVICE_ZONES);
    return zones.isEmpty() ? "" : zones.get(brokerId % zones.size());
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  FakeVolumeService getVolumes() {
    return volumes;
  }

  FakeObjectStore getObjects() {
    return objects;
  }

  /** Returns the cluster from which a link copies. */
  SimulatedSource getSource() {
    if (source == null) {
      source = new SimulatedSource(this);
    }
    return source;
  }

  SimulatedController getController() {
    return controller;
  }

  ClusterState getState() {
    return controller.getState();
  }

  SimulatedProcess getClientProcess() {
    return clientProcess;
  }

  SimulatedControllerClient getOperator() {
    return operator;
  }

  /** Returns the last process of a broker, which may have been killed. */
  SimulatedBroker getBroker(int brokerId) {
    return brokers.get(brokerId);
  }

  /** Returns the last process of the reader that serves all consumers, or null. */
  SimulatedReaderNode findReader() {
    return reader;
  }

  void setReader(SimulatedReaderNode reader) {
    this.reader = reader;
  }

  List<SimulatedBroker> getBrokers() {
    return brokers;
  }

  /**
   * Returns the partitions of every topic that was created, including the deleted ones. An aged
   * cluster has none, since {@link ClientOracle} checks it.
   */
  List<ReferenceLog> getReferences() {
    return references;
  }

  List<Topic> listTopics() {
    return getState().getUpdate(Broker.NO_BROKER, 0).topics().stream()
        .filter(topic -> !topic.deleted())
        .toList();
  }

  /** Returns null also during the grace period of a deleted topic, which clients do not see. */
  Partition findVisiblePartition(long partitionId) {
    Topic topic = getState().findTopic(PartitionIds.getTopicNumber(partitionId));
    return topic == null || topic.deleted()
        ? null
        : getState().getPartitions().findPartition(partitionId);
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  SimulatedProcess createProcess(String nodeName) {
    return new SimulatedProcess(nodeName, scheduler, trace);
  }

  /** Starts a new process for a broker that has been killed. */
  void restartBroker(int brokerId) {
    if (getBroker(brokerId).getProcess().isKilled()) {
      trace.printMessage("Restarting brokerId=" + brokerId);
      brokers.set(brokerId, new SimulatedBroker(this, brokerId));
    }
  }

  /** Returns the broker that holds the partition's WAL, or null if it has no holder. */
  SimulatedBroker findHolder(long partitionId) {
    Partition partition = getState().getPartitions().findPartition(partitionId);
    Wal wal = partition == null ? null : getState().getFleet().findWal(partition.walEpoch());
    return wal == null || wal.holderBrokerId() == Broker.NO_BROKER
        ? null
        : getBroker(wal.holderBrokerId());
  }

  /** Returns the partition if its holder is alive and serves it. */
  LeaderPartition findActivePartition(long partitionId) {
    SimulatedBroker holder = findHolder(partitionId);
    return holder == null || holder.getProcess().isKilled()
        ? null
        : holder.findActivePartition(partitionId);
  }

  /** Adds a {@link ReferenceLog} for each partition once the controller has created the topic. */
  CompletableFuture<CommandResult> createTopic(
      String name, int partitionCount, Map<String, String> configs, List<Integer> brokerIds) {
    var topicId = new UUID(random.nextLong(), random.nextLong());
    return operator.submitCommand(
        new TopicCommand.CreateTopics(
            List.of(new TopicCommand.NewTopic(topicId, name, partitionCount, configs, brokerIds))));
  }

  void submitCommand(Command command) {
    var _ = operator.submitCommand(command);
  }

  boolean hasAllWalsOpen() {
    return brokers.stream().allMatch(broker -> broker.getLog().hasOpenWal());
  }

  /** Runs until {@code condition} holds, which it evaluates every few simulated milliseconds. */
  void runUntil(String goal, BooleanSupplier condition) {
    for (long elapsedMs = 0; !condition.getAsBoolean(); elapsedMs += 20) {
      if (elapsedMs > PROGRESS_TIMEOUT_MS) {
        ClusterStatus status = getState().runQuery(new ClusterQuery.DescribeCluster());
        throw new Violation(
            "progress",
            "Not reached: %s%nbrokers=%s%nwals=%s%nvolumes=%s",
            goal,
            status.brokers(),
            status.wals(),
            status.volumes());
      }
      scheduler.runFor(20);
    }
  }

  private void checkCommitEpoch(Command command) {
    switch (command) {
      case HistoryCommand.CommitFlush commit ->
          checkHolder(commit.walEpoch(), commit.holderEpoch());
      case BrokerCommand.CommitWalEnd commit ->
          checkHolder(commit.walEpoch(), commit.holderEpoch());
      case BrokerCommand.CommitHandoffs commit ->
          checkHolder(commit.sourceWalEpoch(), commit.holderEpoch());
      default -> {}
    }
  }

  private void checkHolder(long walEpoch, long holderEpoch) {
    Wal wal = getState().getFleet().findWal(walEpoch);
    Violation.checkInvariant(
        wal != null && wal.holderEpoch() == holderEpoch,
        "fencing",
        "A commit of holderEpoch=%d was accepted for %s",
        holderEpoch,
        wal);
  }

  private void updateReferences(Command command) {
    if (command instanceof TopicCommand.CreateTopics && !configuration.isAged()) {
      for (Topic topic : listTopics()) {
        if (references.stream()
            .noneMatch(reference -> reference.getTopic().topicNumber() == topic.topicNumber())) {
          for (int index = 0; index < topic.partitionCount(); index++) {
            references.add(new ReferenceLog(topic, PartitionIds.of(topic.topicNumber(), index)));
          }
        }
      }
    }
    references.forEach(reference -> reference.checkControllerState(getState(), command));
  }
}
