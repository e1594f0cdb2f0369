package io.tidelog.simulation;

import static io.tidelog.simulation.ClusterConfiguration.drawValue;

import io.tidelog.cloud.object.FakeObjectStore;
import io.tidelog.emulator.volume.model.FaultInjector;
import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Injects overlapping faults and operations. Each run enables a random subset of them, and injects
 * them both at random times and within milliseconds of a step of a handoff or a takeover.
 */
final class FaultSchedule {
  /** A fault or an operation. */
  private enum Action {
    KILL,
    EXCEPTION,
    POWER_LOSS,
    PAUSE,
    ONE_WAY_PARTITION,
    ISOLATION,
    ISOLATION_WITH_LATE_WRITES,
    VOLUME_PARTITION,
    FOREIGN_DETACH,
    CLOCK_JUMP,
    VOLUME_FAULT,
    SERVICE_PAUSE,
    SERVICE_KILL,
    DISK_FAULT,
    ZONE_LOSS,
    KILL_ALL,
    POWER_LOSS_OF_ALL,
    MESSAGE_LOSS,
    OBJECT_FAULT,
    LEADER_CHANGE,
    CONTROLLER_PAUSE,
    CONTROLLER_LOSS,
    MOVE,
    DRAIN,
    DELETE_RECORDS,
    RECREATE_TOPIC
  }

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final List<Action> actions;
  private final long meanIntervalNs;
  private final double triggerProbability;
  private final Set<Runnable> pendingRepairs = new LinkedHashSet<>();
  private final VolumeServiceFaults serviceFaults;
  private boolean stopped;

  FaultSchedule(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.getRandom();
    serviceFaults =
        new VolumeServiceFaults(cluster, repair -> scheduleRepair(drawDurationMs(), repair));
    double enabledShare = drawValue(random, 0.2, 0.5, 1.0);
    actions =
        new ArrayList<>(
            Arrays.stream(Action.values())
                .filter(_ -> random.nextDouble() < enabledShare)
                .toList());
    actions.addAll(List.of(Action.MOVE, Action.MOVE));
    if (cluster.getConfiguration().isAged()) {
      // The aged workload performs the operations on its topics.
      actions.removeAll(List.of(Action.MOVE, Action.DELETE_RECORDS, Action.RECREATE_TOPIC));
      actions.add(Action.PAUSE);
    }
    if (actions.contains(Action.VOLUME_FAULT)) {
      actions.addAll(List.of(Action.VOLUME_FAULT, Action.VOLUME_FAULT));
    }
    meanIntervalNs =
        drawValue(random, 300L, 700L, 1_500L)
            * (cluster.getConfiguration().isAged() ? 5_000_000 : 1_000_000);
    triggerProbability = drawValue(random, 0.0, 0.1, 0.4);
    cluster.getController().addCommandListener(this::onCommandApplied);
    scheduleNextAction();
  }

  /** Ends every fault and restarts every broker that is down. */
  void stopFaults() {
    stopped = true;
    cluster.getTrace().printMessage("Stopping all faults");
    cluster.getBrokers().forEach(broker -> broker.getFailures().disarmFailure());
    pendingRepairs.forEach(Runnable::run);
    pendingRepairs.clear();
  }

  private void scheduleNextAction() {
    scheduleAction(
        meanIntervalNs,
        () -> {
          scheduleNextAction();
          scheduleAction(3 * meanIntervalNs, serviceFaults::captureDisk);
          runAction(cluster.drawElement(actions), cluster.drawElement(cluster.getBrokers()));
        });
  }

  private void scheduleAction(long meanDelayNs, Runnable action) {
    cluster
        .getScheduler()
        .scheduleNs(
            (long) (random.nextExponential() * meanDelayNs),
            () -> {
              if (!stopped) {
                action.run();
              }
            });
  }

  private void onCommandApplied(Command command) {
    switch (command) {
      case SupervisorCommand.BeginHandoffs(List<SupervisorCommand.Move> moves) -> {
        SupervisorCommand.Move move = cluster.drawElement(moves);
        triggerAction(random.nextBoolean() ? move.sourceWalEpoch() : move.targetWalEpoch());
      }
      case SupervisorCommand.AssignRecoverer assign -> triggerAction(assign.walEpoch());
      case SupervisorCommand.FenceBroker _ ->
          cluster.getState().getFleet().getWals().stream()
              .filter(Wal::awaitsRecovery)
              .forEach(wal -> triggerAction(wal.walEpoch()));
      case BrokerCommand.CommitWalEnd commit -> triggerAction(commit.walEpoch());
      case BrokerCommand.CommitHandoffs commit -> triggerAction(commit.sourceWalEpoch());
      case BrokerCommand.RetireSlowWal retire -> triggerAction(retire.walEpoch());
      case BrokerCommand.RetireWal retire -> triggerAction(retire.walEpoch());
      case SupervisorCommand.CompleteDrain drain -> {
        // A drained process exits, and a new one takes its id.
        cluster
            .getScheduler()
            .execute(() -> killBroker(cluster.getBroker(drain.brokerId()), false));
      }
      default -> {}
    }
  }

  private void triggerAction(long walEpoch) {
    Wal wal = cluster.getState().getFleet().findWal(walEpoch);
    if (wal != null
        && wal.holderBrokerId() != Broker.NO_BROKER
        && random.nextDouble() < triggerProbability) {
      scheduleAction(
          drawValue(random, 1_000_000L, 5_000_000L, 30_000_000L),
          () -> runAction(cluster.drawElement(actions), cluster.getBroker(wal.holderBrokerId())));
    }
  }

  private void runAction(Action action, SimulatedBroker broker) {
    cluster.getTrace().countPath("fault." + action);
    cluster.getTrace().printMessage("Injecting " + action + " at brokerId=" + broker.getBrokerId());
    String nodeName = broker.getProcess().getNodeName();
    switch (action) {
      case KILL -> killBroker(broker, false);
      case EXCEPTION -> broker.getFailures().armFailure(random, () -> killBroker(broker, false));
      case POWER_LOSS -> killBroker(broker, true);
      case KILL_ALL -> cluster.getBrokers().forEach(each -> killBroker(each, random.nextBoolean()));
      case SERVICE_PAUSE -> serviceFaults.pauseService();
      case SERVICE_KILL -> serviceFaults.killService();
      case DISK_FAULT -> serviceFaults.failDisk();
      case ZONE_LOSS -> {
        killBroker(broker, true);
        serviceFaults.failDisk();
      }
      case POWER_LOSS_OF_ALL -> {
        cluster.getBrokers().forEach(each -> killBroker(each, true));
        serviceFaults.killAllServices();
        serviceFaults.failDisk();
      }
      case PAUSE -> pauseProcess(broker.getProcess());
      case CONTROLLER_PAUSE -> pauseProcess(cluster.getController().getProcess());
      case ONE_WAY_PARTITION -> {
        String peerName = cluster.drawElement(getPeerNames(nodeName));
        boolean outgoing = random.nextBoolean();
        blockLink(outgoing ? nodeName : peerName, outgoing ? peerName : nodeName, drawDurationMs());
      }
      case ISOLATION -> isolateNode(nodeName, drawDurationMs());
      case ISOLATION_WITH_LATE_WRITES -> {
        long durationMs = drawDurationMs();
        isolateNode(nodeName, durationMs + drawDurationMs());
        injectVolumeFault(VolumeFault.LATE_WRITE, nodeName, 1, durationMs);
      }
      case VOLUME_PARTITION -> {
        broker.getVolumeHost().setPartitioned(true);
        scheduleRepair(drawDurationMs(), () -> broker.getVolumeHost().setPartitioned(false));
      }
      case CLOCK_JUMP -> {
        SimulatedProcess process =
            random.nextBoolean() ? broker.getProcess() : cluster.getController().getProcess();
        process.setWallTimeOffsetMs(random.nextLong(-3_000_000_000L, 3_000_000_000L));
        scheduleRepair(drawDurationMs(), () -> process.setWallTimeOffsetMs(0));
      }
      case VOLUME_FAULT ->
          injectVolumeFault(
              drawValue(random, VolumeFault.values()),
              random.nextInt(4) == 0 ? FaultInjector.ALL_VOLUMES : nodeName,
              drawValue(random, 0.05, 0.3, 1.0),
              drawDurationMs());
      case MESSAGE_LOSS -> {
        cluster.getNetwork().setLossProbability(drawValue(random, 0.05, 0.3));
        scheduleRepair(drawDurationMs(), () -> cluster.getNetwork().setLossProbability(0));
      }
      case FOREIGN_DETACH -> detachVolumes(nodeName);
      case OBJECT_FAULT -> injectObjectFault();
      case LEADER_CHANGE -> {
        cluster.getController().deposeLeader(random.nextBoolean() ? 0 : drawDurationMs());
        scheduleRepair(drawDurationMs(), cluster.getController()::electLeader);
      }
      case CONTROLLER_LOSS -> ControllerLoss.injectLoss(cluster);
      case MOVE -> movePartition();
      case DRAIN ->
          cluster.submitCommand(new OperatorCommand.DrainBrokers(List.of(broker.getBrokerId())));
      case DELETE_RECORDS -> deleteRecords();
      case RECREATE_TOPIC -> recreateTopic();
    }
  }

  private void killBroker(SimulatedBroker broker, boolean powerLoss) {
    broker.killProcess(powerLoss);
    scheduleRepair(drawDurationMs(), () -> cluster.restartBroker(broker.getBrokerId()));
  }

  private void pauseProcess(SimulatedProcess process) {
    process.setPaused(true);
    scheduleRepair(drawDurationMs(), () -> process.setPaused(false));
  }

  private List<String> getPeerNames(String nodeName) {
    List<String> names = new ArrayList<>(List.of(SimulatedController.NODE_NAME));
    cluster.getBrokers().forEach(broker -> names.add(broker.getProcess().getNodeName()));
    names.remove(nodeName);
    return names;
  }

  /**
   * The broker still reaches its clients and its volumes, so it does not know that it is fenced.
   */
  private void isolateNode(String nodeName, long durationMs) {
    for (String peerName : getPeerNames(nodeName)) {
      blockLink(nodeName, peerName, durationMs);
      blockLink(peerName, nodeName, durationMs);
    }
  }

  private void blockLink(String senderName, String receiverName, long durationMs) {
    cluster.getNetwork().blockLink(senderName, receiverName);
    scheduleRepair(durationMs, () -> cluster.getNetwork().unblockLink(senderName, receiverName));
  }

  private void injectVolumeFault(
      VolumeFault fault, String scope, double probability, long durationMs) {
    cluster.getTrace().printMessage(fault + " with probability=" + probability + " on " + scope);
    FaultInjector faults = cluster.getVolumes().getFaults();
    faults.setProbability(fault, scope, probability);
    scheduleRepair(durationMs, () -> faults.setProbability(fault, scope, 0));
  }

  /**
   * The host loses one volume of each WAL and its reservation, without the controller's knowledge.
   */
  private void detachVolumes(String hostId) {
    for (Wal wal : cluster.getState().getFleet().getWals()) {
      var _ =
          cluster.getVolumes().forceDetachVolume(cluster.drawElement(wal.getVolumeIds()), hostId);
    }
  }

  private void injectObjectFault() {
    FakeObjectStore.Fault fault =
        random.nextBoolean()
            ? FakeObjectStore.Fault.OUTAGE
            : drawValue(random, FakeObjectStore.Fault.values());
    cluster.getTrace().printMessage("Object store fault " + fault);
    cluster.getObjects().setFaultProbability(fault, drawValue(random, 0.3, 1.0));
    scheduleRepair(2 * drawDurationMs(), () -> cluster.getObjects().setFaultProbability(fault, 0));
  }

  private void movePartition() {
    cluster.submitCommand(
        new TopicCommand.ReassignPartitions(
            Map.of(
                cluster.drawElement(cluster.getReferences()).getPartitionId(),
                random.nextInt(cluster.getBrokers().size()))));
  }

  private void deleteRecords() {
    ReferenceLog reference = cluster.drawElement(cluster.getReferences());
    if (!reference.getTopic().isInternal()) {
      cluster.submitCommand(
          new TopicCommand.AdvanceLogStartOffsets(
              Map.of(reference.getPartitionId(), random.nextLong(reference.getEndOffset() + 1))));
    }
  }

  private void recreateTopic() {
    ReferenceLog reference = cluster.drawElement(cluster.getReferences());
    if (!reference.getTopic().isInternal()) {
      cluster.submitCommand(new TopicCommand.DeleteTopics(List.of(reference.getTopic().topicId())));
      var _ =
          cluster.createTopic("topic-" + cluster.getReferences().size(), 1, Map.of(), List.of());
    }
  }

  private long drawDurationMs() {
    return random.nextLong(1, drawValue(random, 300L, 3_000L, 3_000L, 12_000L));
  }

  private void scheduleRepair(long delayMs, Runnable repair) {
    pendingRepairs.add(repair);
    cluster
        .getScheduler()
        .scheduleMs(
            delayMs,
            () -> {
              if (pendingRepairs.remove(repair)) {
                repair.run();
              }
            });
  }
}
