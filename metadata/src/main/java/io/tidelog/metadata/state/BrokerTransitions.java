package io.tidelog.metadata.state;

import static io.tidelog.metadata.state.CommandRefusedException.requireCondition;
import static io.tidelog.metadata.state.CommandRefusedException.requireFound;
import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand.RegisterBroker;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.SupervisorCommand;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/** The life cycle of broker registrations. */
final class BrokerTransitions {
  private static final int MAX_BROKER_COUNT = 5_000;
  private static final int MAX_HOST_LENGTH = 255;
  private static final int MAX_PRODUCER_ID_BLOCK_SIZE = 1_000_000;

  private final FleetTable fleet;
  private final PartitionTable partitions;
  private final WalTransitions wals;
  private final Placement placement;

  BrokerTransitions(Tables tables) {
    fleet = tables.fleet;
    partitions = tables.partitions;
    wals = new WalTransitions(tables);
    placement = new Placement(tables);
  }

  long registerBroker(RegisterBroker command) {
    int brokerId = command.brokerId();
    requireCondition(brokerId >= 0, Status.INVALID, "brokerId=%d is negative", brokerId);
    for (String host :
        List.of(command.hostId(), command.kafkaAddress().host(), command.rpcAddress().host())) {
      requireCondition(
          !host.isEmpty() && host.length() <= MAX_HOST_LENGTH,
          Status.INVALID,
          "A hostId or host name has length=%d; expected 1 to %d",
          host.length(),
          MAX_HOST_LENGTH);
    }
    Broker previous = fleet.findBroker(brokerId);
    List<UUID> registrationIds = fleet.getRegistrationIds(brokerId);
    if (registrationIds.contains(command.registrationId())) {
      requireCondition(
          registrationIds.getLast().equals(command.registrationId()),
          Status.STALE_EPOCH,
          "brokerId=%d has a newer registration than registrationId=%s",
          brokerId,
          command.registrationId());
      return requireNonNull(previous).brokerEpoch();
    }
    requireCondition(
        previous != null || fleet.getBrokers().size() < MAX_BROKER_COUNT,
        Status.UNAVAILABLE,
        "The cluster has the maximum of %d brokers",
        MAX_BROKER_COUNT);
    if (fleet.getClusterId().isEmpty()) {
      fleet.setClusterId(createClusterId(command.registrationId()));
    }
    wals.revokeHeldWals(brokerId);
    long brokerEpoch = fleet.allocateEpoch();
    fleet.addRegistrationId(brokerId, command.registrationId());
    fleet.putBroker(
        new Broker(
            brokerId,
            brokerEpoch,
            command.hostId(),
            command.kafkaAddress(),
            command.rpcAddress(),
            Broker.Phase.ACTIVE,
            command.zone(),
            command.partitionCapacity(),
            previous != null && previous.hostId().equals(command.hostId())
                ? previous.degradation()
                : null,
            command.configuration()));
    return brokerEpoch;
  }

  void fenceBroker(SupervisorCommand.FenceBroker command) {
    List<Wal> heldWals = fleet.getHeldWals(command.brokerId());
    fenceBroker(command.brokerId(), command.brokerEpoch());
    if (command.promotesFollowers()) {
      heldWals.forEach(wal -> wals.promoteFollower(wal.walEpoch()));
    }
  }

  void fenceBroker(int brokerId, long brokerEpoch) {
    Broker broker = fleet.requireBroker(brokerId, brokerEpoch);
    if (broker.isRunning()) {
      setPhase(broker, Broker.Phase.FENCED);
      wals.revokeHeldWals(brokerId);
    }
  }

  void drainBrokers(List<Integer> brokerIds) {
    Set<Integer> drainedIds = new TreeSet<>(brokerIds);
    drainedIds.forEach(brokerId -> requireFound(fleet.findBroker(brokerId), "brokerId", brokerId));
    List<Broker> activeBrokers = fleet.getActiveBrokers();
    List<Broker> drainedBrokers =
        activeBrokers.stream().filter(broker -> drainedIds.contains(broker.brokerId())).toList();
    requireCondition(
        drainedBrokers.isEmpty() || drainedBrokers.size() < activeBrokers.size(),
        Status.UNAVAILABLE,
        "Draining brokerIds=%s would leave no ACTIVE broker",
        drainedIds);
    List<Broker> remainingBrokers =
        activeBrokers.stream().filter(broker -> !drainedIds.contains(broker.brokerId())).toList();
    requireCondition(
        drainedBrokers.isEmpty() || placement.canHoldAllPartitions(remainingBrokers),
        Status.INSUFFICIENT_CAPACITY,
        "Draining brokerIds=%s would leave memory for %d of the %d partitions",
        drainedIds,
        Placement.sumCapacity(remainingBrokers),
        partitions.getPartitionCount());
    CoordinatorCapacity.Shortage shortage =
        new CoordinatorCapacity(fleet, partitions).findShortage(remainingBrokers);
    if (shortage != null) {
      requireCondition(
          drainedBrokers.isEmpty(),
          Status.INSUFFICIENT_CAPACITY,
          "Draining brokerIds=%s would leave memory for %d of the %d bytes of groups, offsets and transactional ids",
          drainedIds,
          shortage.usableBytes(),
          shortage.totalBytes());
    }
    for (Broker broker : drainedBrokers) {
      setPhase(broker, Broker.Phase.DRAINING);
      partitions.unpinBroker(broker.brokerId());
    }
  }

  void cancelDrains(List<Integer> brokerIds) {
    List<Broker> brokers =
        brokerIds.stream()
            .map(brokerId -> requireFound(fleet.findBroker(brokerId), "brokerId", brokerId))
            .toList();
    for (Broker broker : brokers) {
      requireCondition(
          broker.isRunning(),
          Status.INVALID,
          "brokerId=%d is already %s; start it again instead",
          broker.brokerId(),
          broker.phase());
    }
    brokers.forEach(broker -> setPhase(broker, Broker.Phase.ACTIVE));
  }

  void setDegradation(SupervisorCommand.SetDegradation command) {
    Broker broker =
        fleet
            .requireBroker(command.brokerId(), command.brokerEpoch())
            .withDegradation(command.degradation());
    requireCondition(
        broker.getWeight() >= 0 && broker.getWeight() <= 1,
        Status.INVALID,
        "degradation=%s has no weightPercent from 0 to 100",
        command.degradation());
    fleet.putBroker(broker);
    if (broker.isEvacuated()) {
      fenceBroker(broker.brokerId(), broker.brokerEpoch());
    }
  }

  void completeDrain(int brokerId, long brokerEpoch) {
    Broker broker = fleet.requireBroker(brokerId, brokerEpoch);
    requireCondition(
        broker.phase() == Broker.Phase.DRAINING && fleet.getHeldWals(brokerId).isEmpty(),
        Status.INVALID,
        "brokerId=%d is not DRAINING or holds a WAL",
        brokerId);
    setPhase(broker, Broker.Phase.DRAINED);
  }

  void removeBroker(int brokerId, long brokerEpoch) {
    Broker broker = fleet.requireBroker(brokerId, brokerEpoch);
    requireCondition(
        !broker.isRunning(), Status.INVALID, "brokerId=%d is %s", brokerId, broker.phase());
    partitions.unpinBroker(brokerId);
    fleet.removeBroker(brokerId);
  }

  long allocateProducerIds(int count, boolean needsOwnRange) {
    requireCondition(
        count > 0 && count <= MAX_PRODUCER_ID_BLOCK_SIZE,
        Status.INVALID,
        "count=%d is not from 1 to %d",
        count,
        MAX_PRODUCER_ID_BLOCK_SIZE);
    if (needsOwnRange) {
      fleet.enterOwnProducerIdRange();
    }
    return fleet.allocateProducerIds(count);
  }

  private void setPhase(Broker broker, Broker.Phase phase) {
    fleet.putBroker(broker.withPhase(phase));
  }

  /** Formats a random id as Kafka formats a cluster id. */
  static String createClusterId(UUID id) {
    byte[] bytes =
        ByteBuffer.allocate(16)
            .putLong(id.getMostSignificantBits())
            .putLong(id.getLeastSignificantBits())
            .array();
    bytes[0] &= 0x7f; // A leading '-' would be parsed as a command-line option.
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
