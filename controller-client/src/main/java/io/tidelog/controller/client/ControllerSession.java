package io.tidelog.controller.client;

import static io.tidelog.common.Invariants.checkState;

import io.tidelog.common.Address;
import io.tidelog.common.Scheduler;
import io.tidelog.controller.client.ControllerProtocol.Heartbeat;
import io.tidelog.controller.client.ControllerProtocol.UpdatePoll;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.BrokerConfiguration;
import io.tidelog.metadata.model.BrokerLoad;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.WriteDelay;
import io.tidelog.metadata.protocol.BrokerCommand.RegisterBroker;
import io.tidelog.metadata.protocol.CommandResult;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker's membership: registers, sends heartbeats, delivers updates in order, and registers
 * again once its registration is fenced. Confined to the broker's scheduler.
 */
public final class ControllerSession implements AutoCloseable {
  /** The brokerEpoch while the broker has no registration. */
  public static final long NO_EPOCH = -1;

  public static final long HEARTBEAT_INTERVAL_MS = 200;

  /** What a broker registers. */
  public record Identity(
      int brokerId,
      String hostId,
      Address kafkaAddress,
      Address rpcAddress,
      String zone,
      int partitionCapacity,
      BrokerConfiguration configuration) {
    public Identity(
        int brokerId,
        String hostId,
        Address kafkaAddress,
        Address rpcAddress,
        String zone,
        int partitionCapacity) {
      this(
          brokerId,
          hostId,
          kafkaAddress,
          rpcAddress,
          zone,
          partitionCapacity,
          BrokerConfiguration.EMPTY);
    }
  }

  /** Receives the controller's state. */
  public interface Listener {
    /**
     * Versions never decrease. A registration's first update is full and includes the registration;
     * its last one shows it FENCED, replaced or absent. This runs on the heartbeats' scheduler.
     *
     * @return what the broker's scheduler runs, before the next update is requested
     */
    Runnable prepareUpdate(long brokerEpoch, ClusterUpdate update);
  }

  private static final Logger LOG = LoggerFactory.getLogger(ControllerSession.class);

  /** Every fifth heartbeat has a report, even if the timer of an earlier one was late. */
  private static final long LOAD_REPORT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(900);

  /** Limits the damage when two processes have the same id and replace each other. */
  private static final long REGISTRATION_RETRY_DELAY_MS = 3000;

  private final Identity identity;
  private final Scheduler scheduler;
  private final Scheduler heartbeatScheduler;
  private final BooleanSupplier isProgressing;
  private final RandomGenerator random;
  private final SessionClient client;
  private final Supplier<BrokerLoad> measureLoad;
  private final Supplier<@Nullable WriteDelay> measureWriteDelay;
  private final Listener listener;
  private final ViewFreshness viewFreshness;
  private volatile long brokerEpoch = NO_EPOCH;

  /** Confined to heartbeatScheduler. */
  private long nextLoadReportTimeNs;

  private boolean closed;

  /**
   * Creates a session that has not registered.
   *
   * @param heartbeatScheduler sends heartbeats, prepares updates and calls {@code measureLoad}, so
   *     that no long task of {@code scheduler} delays them
   * @param isProgressing whether {@code scheduler} still runs its tasks; otherwise the broker is
   *     silent
   * @param random must differ between processes, since it yields the registration ids
   */
  public ControllerSession(
      Identity identity,
      Scheduler scheduler,
      Scheduler heartbeatScheduler,
      BooleanSupplier isProgressing,
      RandomGenerator random,
      SessionClient client,
      Supplier<BrokerLoad> measureLoad,
      Supplier<@Nullable WriteDelay> measureWriteDelay,
      Listener listener) {
    this.identity = identity;
    this.scheduler = scheduler;
    this.heartbeatScheduler = heartbeatScheduler;
    this.isProgressing = isProgressing;
    this.random = random;
    this.client = client;
    viewFreshness = new ViewFreshness(client::hasControllerContact);
    this.measureLoad = measureLoad;
    this.measureWriteDelay = measureWriteDelay;
    this.listener = listener;
  }

  /** Starts to register. May be called from any thread. */
  public void startSession() {
    scheduler.execute(this::registerBroker);
  }

  /** May be called from any thread. */
  public long getBrokerEpoch() {
    return brokerEpoch;
  }

  /**
   * Returns the brokerEpoch, or NO_EPOCH while the broker is silent. May be called from any thread.
   */
  public long getLiveEpoch() {
    return isProgressing.getAsBoolean() ? brokerEpoch : NO_EPOCH;
  }

  /** May be called from any thread. */
  public ViewFreshness getViewFreshness() {
    return viewFreshness;
  }

  /** Stops heartbeats and updates. May be called from any thread. */
  @Override
  public void close() {
    scheduler.execute(
        () -> {
          closed = true;
          brokerEpoch = NO_EPOCH;
        });
  }

  private void registerBroker() {
    if (closed) {
      return;
    }
    var registrationId = new UUID(random.nextLong(), random.nextLong());
    awaitResponse(
        client.submitCommand(
            new RegisterBroker(
                identity.brokerId(),
                registrationId,
                identity.hostId(),
                identity.kafkaAddress(),
                identity.rpcAddress(),
                identity.zone(),
                identity.partitionCapacity(),
                identity.configuration())),
        this::handleRegistration);
  }

  private void handleRegistration(CommandResult result) {
    if (result.status() != CommandResult.Status.OK) {
      LOG.warn(
          "The registration of brokerId={} was refused: {}", identity.brokerId(), result.message());
      scheduler.scheduleMs(REGISTRATION_RETRY_DELAY_MS, this::registerBroker);
      return;
    }
    brokerEpoch = result.value();
    viewFreshness.recordRegistration(scheduler.getTimeNs());
    LOG.info("Registered brokerId={} with brokerEpoch={}", identity.brokerId(), brokerEpoch);
    heartbeatScheduler.execute(
        () -> {
          nextLoadReportTimeNs = scheduler.getTimeNs();
          sendHeartbeat(result.value());
        });
    pollUpdate(0, result.version());
  }

  private void sendHeartbeat(long epoch) {
    if (epoch != brokerEpoch) {
      return;
    }
    Runnable scheduleNext =
        () -> heartbeatScheduler.scheduleTick(HEARTBEAT_INTERVAL_MS, () -> sendHeartbeat(epoch));
    if (!isProgressing.getAsBoolean()) {
      scheduleNext.run();
      return;
    }
    BrokerLoad load = null;
    if (scheduler.getTimeNs() - nextLoadReportTimeNs >= 0) {
      nextLoadReportTimeNs = scheduler.getTimeNs() + LOAD_REPORT_INTERVAL_NS;
      load = measureLoad.get();
    }
    long sendTimeNs = scheduler.getTimeNs();
    heartbeatScheduler.onCompletion(
        client.sendHeartbeat(
            new Heartbeat(identity.brokerId(), epoch, load, measureWriteDelay.get())),
        _ -> {
          viewFreshness.recordHeartbeat(sendTimeNs, scheduler.getTimeNs());
          scheduleNext.run();
        },
        ControllerSession::logClosedClient);
  }

  private void pollUpdate(long knownVersion, long minVersion) {
    long sendTimeNs = scheduler.getTimeNs();
    long epoch = brokerEpoch;
    heartbeatScheduler.onCompletion(
        client.pollUpdate(
            new UpdatePoll(
                identity.brokerId(),
                knownVersion,
                minVersion,
                viewFreshness.hasRecentViewCheck(sendTimeNs))),
        update -> {
          checkState(
              update.version() >= minVersion,
              "An update has version=%d below minVersion=%d",
              update.version(),
              minVersion);
          Runnable application = listener.prepareUpdate(epoch, update);
          scheduler.execute(() -> applyUpdate(update, application, sendTimeNs));
        },
        ControllerSession::logClosedClient);
  }

  private void applyUpdate(ClusterUpdate update, Runnable application, long sendTimeNs) {
    if (closed) {
      return;
    }
    application.run();
    viewFreshness.recordUpdate(sendTimeNs);
    if (verifyRegistration(update)) {
      pollUpdate(update.version(), update.version());
    }
  }

  /** Returns whether the registration is current, and otherwise starts a new one. */
  private boolean verifyRegistration(ClusterUpdate update) {
    List<Broker> brokers = update.brokers() == null ? List.of() : update.brokers();
    Broker current =
        brokers.stream()
            .filter(broker -> broker.brokerId() == identity.brokerId())
            .findAny()
            .orElse(null);
    if (current == null
        && !update.full()
        && !update.removedBrokerIds().contains(identity.brokerId())) {
      return true;
    }
    if (current != null && current.brokerEpoch() != brokerEpoch) {
      LOG.error(
          "Another process registered brokerId={} from hostId={}; node.id must be unique",
          identity.brokerId(),
          current.hostId());
      scheduler.scheduleMs(REGISTRATION_RETRY_DELAY_MS, this::registerBroker);
    } else if (current == null || current.phase() == Broker.Phase.FENCED) {
      LOG.warn(
          "The controller fenced brokerId={} with brokerEpoch={}",
          identity.brokerId(),
          brokerEpoch);
      registerBroker();
    } else {
      return true;
    }
    brokerEpoch = NO_EPOCH;
    return false;
  }

  private <T> void awaitResponse(CompletableFuture<T> response, Consumer<T> onResponse) {
    scheduler.onCompletion(
        response,
        value -> {
          if (!closed) {
            onResponse.accept(value);
          }
        },
        ControllerSession::logClosedClient);
  }

  private static void logClosedClient(Throwable error) {
    LOG.debug("The controller client is closed", error);
  }
}
