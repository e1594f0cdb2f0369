package io.tidelog.system.failover;

import static io.tidelog.system.TestCluster.waitUntil;
import static io.tidelog.system.failover.FailoverFixture.SEND_INTERVAL;
import static io.tidelog.system.failover.FailoverFixture.waitForProgress;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.admin.Polling;
import io.tidelog.common.Address;
import io.tidelog.metadata.model.Wal;
import io.tidelog.system.VerifiedTopic;
import io.tidelog.system.compatibility.WireClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Brokers that freeze, and volumes that stall or disappear. */
class BrokerIsolationTest {

  @RegisterExtension
  private static final FailoverFixture FIXTURE =
      new FailoverFixture(
          3, Map.of("broker.suspicion.timeout.ms", "2000", "wal.stall.timeout.ms", "2000"));

  @Test
  void discardsRequestsThatFrozenBrokerReadsAfterItResumes() {
    var topic = new VerifiedTopic(FIXTURE.cluster.getBootstrap(), "frozen", 9);
    Wal wal = FIXTURE.getWal(2).wal();
    try (var _ = topic.startLoad(SEND_INTERVAL)) {
      // That takes 3 s, in which the producer loses its bootstrap connection.
      waitUntil("1,500 records are acknowledged", () -> topic.getAcknowledgedCount() >= 1500);
      FIXTURE.getBroker(2).pauseProcess();
      try {
        FIXTURE.waitUntilEvacuated(wal);
        waitUntil("the bootstrap port avoids the frozen broker", this::isBootstrapPortResponsive);
        waitForProgress(topic);
      } finally {
        FIXTURE.getBroker(2).resumeProcess();
      }
      FIXTURE.restoreBrokers();
      FIXTURE.moveTopic("frozen", 2);
      waitForProgress(topic);
    }
    topic.verifyRecords();
    assertNotEquals(wal.walEpoch(), FIXTURE.getWal(2).wal().walEpoch());
  }

  @Test
  void closesIdleBootstrapConnectionOfJavaClientOnlyAfterMetadata() {
    try (var client = new WireClient(Address.parseAddress(FIXTURE.cluster.getBootstrap()))) {
      client.sendRequest(
          new ApiVersionsRequestData()
              .setClientSoftwareName("apache-kafka-java")
              .setClientSoftwareVersion("4.4.0"),
          3);
      client.receiveResponse();
      // A consumer that polls on a schedule sends Metadata only in its next poll().
      Polling.sleepFor(Duration.ofSeconds(3));
      client.sendRequest(new MetadataRequestData(), 13);
      client.receiveResponse();

      assertTrue(client.isClosedByServer());
    }
  }

  @ParameterizedTest
  @CsvSource({"stalled", "destroyed"})
  void leavesFailedVolumeAndUploadsFromMemory(String failure) {
    VerifiedTopic topic = FIXTURE.createTopic(failure, 4, 1);
    Wal wal = FIXTURE.getWal(1).wal();
    try (var _ = topic.startLoad(SEND_INTERVAL)) {
      waitForProgress(topic);
      if (failure.equals("stalled")) {
        FIXTURE.setVolumeStalled(wal, true);
      } else {
        assertTrue(FIXTURE.volumes.destroyVolume(wal.volumeId()));
      }
      FIXTURE.waitUntilRemoved(wal);
      waitForProgress(topic);
    }
    topic.verifyRecords();
  }

  /** A broker closes a connection whose request has an invalid size, unless it is frozen. */
  private boolean isBootstrapPortResponsive() {
    for (int index = 0; index < 40; index++) {
      try (var socket =
          new Socket(InetAddress.getLoopbackAddress(), FIXTURE.cluster.getBasePort())) {
        socket.setSoTimeout(2000);
        socket.getOutputStream().write(new byte[] {-1, -1, -1, -1});
        assertEquals(-1, socket.getInputStream().read());
      } catch (IOException e) {
        return false;
      }
    }
    return true;
  }
}
