package io.tidelog.system.failover;

import static io.tidelog.system.TestCluster.waitUntil;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.emulator.volume.VolumeServiceAdmin;
import io.tidelog.metadata.model.ClusterStatus.WalStatus;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Wal;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import io.tidelog.tools.harness.ClusterHarness;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * A cluster whose partitions move only when a test or a failure moves them. As a JUnit extension,
 * it is restored before each test and closed after the last.
 */
public final class FailoverFixture implements AutoCloseable, BeforeEachCallback, AfterAllCallback {
  static final Duration SEND_INTERVAL = Duration.ofMillis(2);

  /** On a busy machine, these timeouts would fence brokers and retire WALs at random. */
  private static final Map<String, String> SETTINGS =
      Map.of(
          "balancer.enabled", "false",
          "broker.suspicion.timeout.ms", "60000",
          "broker.session.timeout.ms", "60000",
          "wal.stall.timeout.ms", "60000");

  public final TestCluster cluster;
  public final ClusterAdmin admin;
  final VolumeServiceAdmin volumes;
  private final ClusterHarness harness;

  public FailoverFixture(int brokerCount, Map<String, String> overrides) {
    var settings = new HashMap<>(SETTINGS);
    settings.putAll(overrides);
    cluster = TestCluster.startCluster(brokerCount, settings);
    harness = new ClusterHarness(cluster.getCluster());
    admin = harness.getAdmin();
    volumes = harness.getVolumeService();
  }

  /** Waits until 50 more records are acknowledged. */
  static void waitForProgress(VerifiedTopic topic) {
    topic.waitForAcknowledgements(50);
  }

  /** Restarts the stopped brokers, and waits until each has an OPEN WAL with its standbys. */
  public void restoreBrokers() {
    cluster.getCluster().startCluster();
    int brokerCount = cluster.getCluster().getNodes(Role.BROKER).size();
    waitUntil(
        "every broker has an OPEN WAL with its standbys",
        () ->
            listWals().stream()
                    .filter(
                        status ->
                            status.wal().phase() == Wal.Phase.OPEN
                                && status.standbyBrokerIds().size() >= Math.min(2, brokerCount - 1))
                    .count()
                == brokerCount);
  }

  VerifiedTopic createTopic(String name, int partitionCount, int brokerId) {
    var topic = new VerifiedTopic(cluster.getBootstrap(), name, partitionCount);
    moveTopic(name, brokerId);
    return topic;
  }

  /** Moves every partition of the topic, and leaves none pinned. */
  public void moveTopic(String name, int brokerId) {
    harness.assignPartitions(
        getPartitions(name).stream()
            .collect(Collectors.toMap(Partition::partitionId, _ -> brokerId)));
  }

  List<Partition> getPartitions(String name) {
    ClusterView view = admin.fetchView();
    return view.topicsByNumber().get(view.topicsByName().get(name).topicNumber()).partitions();
  }

  List<Integer> getLeaderIds(String name) {
    List<Partition> partitions = getPartitions(name);
    return partitions.stream().map(admin.fetchView()::getLeaderId).toList();
  }

  private List<WalStatus> listWals() {
    return admin.describeCluster().wals();
  }

  /** Returns the WAL that the broker writes. */
  public WalStatus getWal(int brokerId) {
    return harness.findWritableWal(brokerId).orElseThrow();
  }

  /** Waits until a broker other than {@code previousId} holds the WAL, and returns its id. */
  int waitForRecoverer(Wal wal, int previousId) {
    waitUntil(
        "WAL " + wal.walEpoch() + " has a new holder",
        () -> !List.of(-1, previousId).contains(getHolderId(wal)));
    return getHolderId(wal);
  }

  /** Waits until the WAL owns no partition. */
  void waitUntilEvacuated(Wal wal) {
    waitUntil(
        "every partition of WAL " + wal.walEpoch() + " has a new owner",
        () -> harness.isEvacuated(wal));
  }

  /** Waits until the WAL's tails are uploaded and it has been removed. */
  void waitUntilRemoved(Wal wal) {
    waitUntil(
        "WAL " + wal.walEpoch() + " is removed",
        () -> !admin.fetchView().wals().containsKey(wal.walEpoch()));
  }

  public void setVolumeStalled(Wal wal, boolean stalled) {
    harness.setVolumeStalled(wal, stalled);
  }

  public void setObjectStoreAvailable(boolean available) {
    harness.setObjectStoreAvailable(available);
  }

  double getEventCount(int brokerId, String eventName) {
    return ClusterHarness.sumMetric(
        getBroker(brokerId), "tidelog_log_events_total", '"' + eventName + '"');
  }

  public LocalNode getBroker(int brokerId) {
    return cluster.getBroker(brokerId);
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    setObjectStoreAvailable(true);
    restoreBrokers();
  }

  @Override
  public void afterAll(ExtensionContext context) {
    close();
  }

  @Override
  public void close() {
    harness.close();
    cluster.close();
  }

  private int getHolderId(Wal wal) {
    return admin.fetchView().wals().get(wal.walEpoch()).holderBrokerId();
  }
}
