package io.tidelog.system.failover;

import static io.tidelog.system.TestCluster.waitUntil;
import static io.tidelog.system.failover.FailoverFixture.SEND_INTERVAL;
import static io.tidelog.system.failover.FailoverFixture.waitForProgress;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.Address;
import io.tidelog.metadata.model.Wal;
import io.tidelog.system.VerifiedTopic;
import io.tidelog.system.compatibility.WireClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Map;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Brokers that freeze, and volumes that stall or disappear. */
class BrokerIsolationTest {
  private static FailoverFixture fixture;

  @BeforeAll
  static void startCluster() {
    fixture =
        new FailoverFixture(
            3, Map.of("broker.suspicion.timeout.ms", "2000", "wal.stall.timeout.ms", "2000"));
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @BeforeEach
  void restoreCluster() {
    fixture.setObjectStoreAvailable(true);
    fixture.restoreBrokers();
  }

  @Test
  void discardsRequestsThatFrozenBrokerReadsAfterItResumes() {
    var topic = new VerifiedTopic(fixture.cluster.getBootstrap(), "frozen", 9);
    Wal wal = fixture.getWal(2).wal();
    try (var _ = topic.startLoad(SEND_INTERVAL)) {
      // That takes 3 s, in which the producer loses its bootstrap connection.
      waitUntil("1,500 records are acknowledged", () -> topic.getAcknowledgedCount() >= 1500);
      fixture.getBroker(2).pause();
      try {
        fixture.waitUntilEvacuated(wal);
        waitUntil("the bootstrap port avoids the frozen broker", this::isBootstrapPortResponsive);
        waitForProgress(topic);
      } finally {
        fixture.getBroker(2).resume();
      }
      fixture.restoreBrokers();
      fixture.moveTopic("frozen", 2);
      waitForProgress(topic);
    }
    topic.verifyRecords();
    assertNotEquals(wal.walEpoch(), fixture.getWal(2).wal().walEpoch());
  }

  @Test
  void closesIdleBootstrapConnectionOfJavaClient() {
    try (var client = new WireClient(Address.parse(fixture.cluster.getBootstrap()))) {
      client.sendRequest(
          new ApiVersionsRequestData()
              .setClientSoftwareName("apache-kafka-java")
              .setClientSoftwareVersion("4.4.0"),
          3);
      client.receiveResponse();

      assertTrue(client.isClosedByServer());
    }
  }

  @ParameterizedTest
  @CsvSource({"stalled", "destroyed"})
  void leavesFailedVolumeAndUploadsFromMemory(String failure) {
    VerifiedTopic topic = fixture.createTopic(failure, 4, 1);
    Wal wal = fixture.getWal(1).wal();
    try (var _ = topic.startLoad(SEND_INTERVAL)) {
      waitForProgress(topic);
      if (failure.equals("stalled")) {
        fixture.setVolumeStalled(wal, true);
      } else {
        assertTrue(fixture.volumes.destroyVolume(wal.volumeId()));
      }
      fixture.waitUntilRemoved(wal);
      waitForProgress(topic);
    }
    topic.verifyRecords();
  }

  /** A broker closes a connection whose request has an invalid size, unless it is frozen. */
  private boolean isBootstrapPortResponsive() {
    for (int index = 0; index < 40; index++) {
      try (var socket =
          new Socket(InetAddress.getLoopbackAddress(), fixture.cluster.getBasePort())) {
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
