package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.log.BrokerLog;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A writer loses the access to its volume, although the controller has not revoked the WAL. */
class WriterRejectionTest {
  private final Scenario scenario =
      new Scenario(3, 1, 8 << 20, Map.of("cache.hot.bytes", "1048576"));
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedProducer producer = scenario.createProducer(100);
  private final Wal wal = scenario.getOwningWal();

  @Test
  void takesOverAWriterThatItsVolumeRejects() {
    scenario.produceBytes(producer, 10_000, 1_000);
    var scheduler = cluster.getScheduler();
    scheduler.awaitResult(cluster.getVolumes().attachVolume(wal.volumeId(), "foreign"));
    var volume =
        scheduler.awaitResult(
            cluster.getVolumes().createHost("foreign").openVolume(wal.volumeId()));

    scheduler.awaitResult(volume.reserveVolume(wal.walEpoch() + 1));
    producer.produceBatch(1_000);

    scheduler.runUntil(producer::isIdle, 3_000);
    FinalChecks.checkCluster(cluster, new Workload(cluster, 5, 2_000));
  }

  @Test
  void reportsTheFenceOfABrokerWhoseWalHadAlreadyStopped() {
    BrokerLog log = cluster.getBroker(0).getLog();
    var fenced = new AtomicBoolean();
    log.addListener(
        new Log.Listener() {
          @Override
          public void onFenced() {
            fenced.set(true);
          }
        });
    long brokerEpoch = log.getView().brokers().get(0).brokerEpoch();
    cluster.submitCommand(new BrokerCommand.RetireWal(wal.walEpoch(), true));
    scenario.runUntil(() -> !log.hasOpenWal());

    cluster.submitCommand(new SupervisorCommand.FenceBroker(0, brokerEpoch));
    scenario.runUntil(() -> log.getView().brokers().get(0).brokerEpoch() > brokerEpoch);

    assertTrue(fenced.get());
  }

  @Test
  void revokesAWalThatItsDrainingWriterCannotRead() {
    retireUnreadableWal(3 << 20);
    cluster.getObjects().setUnavailable(false);
    cluster.getScheduler().runFor(60_000);
    assertEquals(Wal.Phase.RETIRED, getPhase());

    cluster.submitCommand(new OperatorCommand.DrainBrokers(List.of(0)));

    scenario.runUntil(() -> getPhase() == Wal.Phase.REVOKED);
    cluster.getVolumes().getFaults().clearFaults();
    FinalChecks.checkCluster(cluster, new Workload(cluster, 5, 2_000));
  }

  @Test
  void keepsADrainingWriterWhoseCacheIsTheOnlyReadableCopy() {
    retireUnreadableWal(100_000);

    cluster.submitCommand(new OperatorCommand.DrainBrokers(List.of(0)));
    cluster.getScheduler().runFor(150_000);

    assertEquals(Wal.Phase.RETIRED, getPhase());
    cluster.getObjects().setUnavailable(false);
    scenario.runUntil(() -> cluster.getState().getFleet().findWal(wal.walEpoch()) == null);
  }

  private void retireUnreadableWal(long backlogBytes) {
    cluster.getObjects().setUnavailable(true);
    scenario.produceBytes(producer, backlogBytes, 20_000);
    cluster.submitCommand(new BrokerCommand.RetireWal(wal.walEpoch(), true));
    scenario.runUntil(() -> scenario.getPartition().walEpoch() != wal.walEpoch());
    cluster.getVolumes().getFaults().setProbability(VolumeFault.READ_ERROR, wal.volumeId(), 1);
  }

  private Wal.Phase getPhase() {
    return cluster.getState().getFleet().findWal(wal.walEpoch()).phase();
  }
}
