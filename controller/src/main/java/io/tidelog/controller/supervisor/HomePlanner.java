package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.HomeLoad;
import io.tidelog.metadata.model.Homes;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.metadata.state.CoordinatorCapacity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the stored {@link Homes} current. The homes and the coordinators' brokers are the lowest
 * ids, because scaling removes the highest. Confined to the supervisor's scheduler.
 */
final class HomePlanner {
  private static final Logger LOG = LoggerFactory.getLogger(HomePlanner.class);

  /** The fraction of a broker's capacity that a home should relay, besides its own partitions. */
  private static final double TARGET_UTILIZATION = 0.5;

  /** A home is overloaded above this multiple of both the target and the homes' mean. */
  private static final double OVERLOAD_FACTOR = 1.5;

  /** The coordinators get enough brokers for their state to grow by this factor. */
  private static final double STATE_HEADROOM = 1.5;

  private static final int SMOOTHING_REPORT_COUNT = 10;

  private final LeaderContext context;
  private final LoadTracker loads;
  private final HomePins pins;
  private final BrokerDiscovery discovery;

  private final long requestCapacity;
  private final long downDelayMs;
  private Map<Integer, Double> utilizationByBrokerId = Map.of();
  private int homeCount;
  private long nextShrinkTimeMs;

  HomePlanner(LeaderContext context, LoadTracker loads) {
    this.context = context;
    this.loads = loads;
    pins = new HomePins(context, loads);

    requestCapacity = context.settings.getValue(SupervisorSettings.AUTOSCALE_REQUESTS);
    downDelayMs = context.settings.getValue(SupervisorSettings.AUTOSCALE_DOWN_DELAY_MS);
    homeCount = context.getHomes().brokerIds().size();
    nextShrinkTimeMs = context.getTimeMs() + downDelayMs;
    discovery = new BrokerDiscovery(context);
  }

  /** Must be called once a second. */
  void reconcileHomes() {
    discovery.reconcileKnownBrokers();
    updateUtilizations();
    double totalUtilization =
        utilizationByBrokerId.values().stream().mapToDouble(Double::doubleValue).sum();
    updateHomeCount(totalUtilization / TARGET_UTILIZATION);
    List<Integer> homeIds = listLowestIds(homeCount);
    double maxUtilization =
        OVERLOAD_FACTOR
            * Math.max(TARGET_UTILIZATION, totalUtilization / Math.max(1, homeIds.size()));
    Homes stored = context.getHomes();
    var planned =
        new Homes(
            homeIds,
            listCoordinatorBrokerIds(),
            pins.planPins(
                stored,
                homeIds,
                brokerId -> utilizationByBrokerId.getOrDefault(brokerId, 0.0) > maxUtilization));
    if (!planned.equals(stored)) {
      if (!homeIds.equals(stored.brokerIds())) {
        LOG.info("The homes change from brokerIds={} to {}", stored.brokerIds(), homeIds);
      }
      context.submitCommand(this, new TopicCommand.UpdateEntries(planned.createEntry(), List.of()));
    }
  }

  /** Returns whether clients have had the time to learn of the broker's id. */
  boolean isKnownToClients(int brokerId) {
    return discovery.isKnownToClients(brokerId);
  }

  int getCoordinatorBrokerCount() {
    double demand =
        new CoordinatorCapacity(context.getFleet(), context.getPartitions()).computeBrokerDemand();
    return Math.max(context.getMinBrokerCount(), (int) Math.ceil(STATE_HEADROOM * demand));
  }

  List<Integer> listCoordinatorBrokerIds() {
    return listLowestIds(getCoordinatorBrokerCount());
  }

  /** Returns the ACTIVE brokers up to the highest id that is the home of a connected client. */
  List<Broker> listBrokersUpToLastHome() {
    return context.getFleet().getActiveBrokers().reversed().stream()
        .dropWhile(broker -> getHomeLoad(broker).clientSlots().isEmpty())
        .toList()
        .reversed();
  }

  /**
   * A broker that is down still counts, because it usually returns. Further ids are added while
   * fewer than half of {@code count} accept load.
   */
  private List<Integer> listLowestIds(int count) {
    List<Integer> brokerIds = new ArrayList<>();
    int availableCount = 0;
    for (Broker broker : context.getFleet().getBrokers()) {
      if (brokerIds.size() >= count && 2L * availableCount >= count) {
        break;
      }
      brokerIds.add(broker.brokerId());
      availableCount += broker.acceptsLoad() ? 1 : 0;
    }
    return brokerIds;
  }

  private void updateHomeCount(double demand) {
    long nowMs = context.getTimeMs();
    int countWithHeadroom = (int) Math.ceil(demand * Autoscaler.SCALE_DOWN_HEADROOM);
    if (countWithHeadroom >= homeCount || nowMs >= nextShrinkTimeMs) {
      homeCount = Math.min(homeCount, countWithHeadroom);
      nextShrinkTimeMs = nowMs + downDelayMs;
    }
    homeCount = Math.max(homeCount, Math.max(context.getMinBrokerCount(), (int) Math.ceil(demand)));
  }

  private void updateUtilizations() {
    Load capacity = loads.getBrokerCapacity();
    Map<Integer, Double> updated = new TreeMap<>();
    for (Broker broker : context.getFleet().getActiveBrokers()) {
      HomeLoad load = getHomeLoad(broker);
      double sample =
          Math.max(
              (double) load.requestsPerSecond() / (double) requestCapacity,
              Math.max(
                  (double) load.bytesInPerSecond() / capacity.bytesIn(),
                  (double) load.bytesOutPerSecond() / capacity.bytesOut()));
      double previous = utilizationByBrokerId.getOrDefault(broker.brokerId(), 0.0);
      updated.put(broker.brokerId(), previous + (sample - previous) / SMOOTHING_REPORT_COUNT);
    }
    utilizationByBrokerId = updated;
  }

  private HomeLoad getHomeLoad(Broker broker) {
    LoadTracker.Report report = loads.findReport(broker);
    return report == null ? HomeLoad.EMPTY : report.homeLoad();
  }
}
