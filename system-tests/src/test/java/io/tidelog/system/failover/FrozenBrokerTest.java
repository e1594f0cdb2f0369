package io.tidelog.system.failover;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.cli.local.LocalNode;
import io.tidelog.common.Address;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A broker freezes while its watchdog runs. In the other tests, both freeze. */
class FrozenBrokerTest {
  private static final int BROKER_ID = 2;

  /** Exceeds the test's timeout, so only a reset can release a client. */
  private static final int REQUEST_TIMEOUT_MS = 600_000;

  @RegisterExtension
  private static final FailoverFixture FIXTURE =
      new FailoverFixture(
          3, Map.of("watchdog.enabled", "true", "broker.suspicion.timeout.ms", "4000"));

  private final LocalNode broker = FIXTURE.getBroker(BROKER_ID);
  private final Address address = FIXTURE.cluster.getKafkaAddress(BROKER_ID);

  @BeforeEach
  void waitForWatchdog() {
    waitUntil("the watchdog is attached", () -> listAttachedWatchdogs().size() == 1);
  }

  @Test
  void releasesProducerConsumerAndCommitWithoutEndingTheBroker() {
    var _ = FIXTURE.createTopic("frozen", 1, BROKER_ID);
    Long pid = broker.getPid();
    String allBrokers =
        IntStream.range(0, 3)
            .mapToObj(id -> FIXTURE.cluster.getKafkaAddress(id).toString())
            .collect(Collectors.joining(","));
    try (var producer =
            KafkaClients.createProducer(
                allBrokers, Map.of("request.timeout.ms", REQUEST_TIMEOUT_MS));
        var consumer =
            KafkaClients.createConsumer(
                allBrokers,
                Map.of(
                    "request.timeout.ms",
                    REQUEST_TIMEOUT_MS,
                    "group.id",
                    "frozen",
                    "auto.offset.reset",
                    "earliest"))) {
      consumer.assign(List.of(new TopicPartition("frozen", 0)));
      consumer.committed(consumer.assignment());
      FIXTURE.moveTopic("__consumer_offsets", BROKER_ID);
      getResult(producer.send(new ProducerRecord<>("frozen", "before")));
      assertEquals(1, KafkaClients.pollRecords(consumer, 1).size());
      consumer.commitSync();

      broker.pauseMainProcess();
      try {
        var result = producer.send(new ProducerRecord<>("frozen", "during"));
        consumer.commitSync(TestCluster.TIMEOUT);

        assertEquals(1, getResult(result).offset());
        assertEquals(
            List.of("during"),
            KafkaClients.pollRecords(consumer, 1).stream().map(ConsumerRecord::value).toList());
        assertThrows(SocketException.class, this::readFromNewConnection);
      } finally {
        broker.resumeProcess();
      }
      FIXTURE.restoreBrokers();
      FIXTURE.moveTopic("frozen", BROKER_ID);

      assertEquals(2, getResult(producer.send(new ProducerRecord<>("frozen", "after"))).offset());
      assertEquals(pid, broker.getPid());
    }
  }

  @Test
  void keepsConnectionsThroughShortPause() throws InterruptedException {
    try (var client = new WireClient(address)) {
      broker.pauseMainProcess();
      try {
        client.sendRequest(new ApiVersionsRequestData(), 0);
        Thread.sleep(600);
      } finally {
        broker.resumeProcess();
      }

      assertEquals(0, ((ApiVersionsResponseData) client.receiveResponse()).errorCode());
    }
  }

  @Test
  void replacesKilledWatchdog() {
    ProcessHandle watchdog = listAttachedWatchdogs().getFirst();

    watchdog.destroyForcibly();

    waitUntil(
        "another watchdog is attached",
        () -> listAttachedWatchdogs().stream().anyMatch(other -> !other.equals(watchdog)));
  }

  @Test
  void endsStoppedWatchdogWithItsBroker() {
    ProcessHandle watchdog = listAttachedWatchdogs().getFirst();

    broker.pauseProcess();
    broker.killProcess();

    waitUntil("the watchdog has exited", () -> !hasPidDescriptor(watchdog));
  }

  @Test
  void endsAddressSpaceHolderWithItsStoppedBroker() {
    ProcessHandle holder = findAddressSpaceHolder();

    broker.pauseProcess();
    broker.killProcess();

    waitUntil("the holder has released the memory", () -> holder.info().command().isEmpty());
  }

  @Test
  void keepsServingWithoutItsAddressSpaceHolder() {
    ProcessHandle holder = findAddressSpaceHolder();

    holder.destroyForcibly();
    waitUntil("the holder has exited", () -> holder.info().command().isEmpty());

    try (var client = new WireClient(address)) {
      client.sendRequest(new ApiVersionsRequestData(), 0);
      assertEquals(0, ((ApiVersionsResponseData) client.receiveResponse()).errorCode());
    } finally {
      // The next test gets a new process with a holder.
      broker.killProcess();
    }
  }

  /** The child that has the broker's own arguments reads them from the shared address space. */
  private ProcessHandle findAddressSpaceHolder() {
    ProcessHandle process = ProcessHandle.of(broker.getPid()).orElseThrow();

    return process
        .children()
        .filter(child -> child.info().commandLine().equals(process.info().commandLine()))
        .findAny()
        .orElseThrow();
  }

  private void readFromNewConnection() throws IOException {
    try (var socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      var _ = socket.getInputStream().read();
    }
  }

  private List<ProcessHandle> listAttachedWatchdogs() {
    return ProcessHandle.of(broker.getPid())
        .orElseThrow()
        .children()
        .filter(FrozenBrokerTest::hasPidDescriptor)
        .toList();
  }

  private static boolean hasPidDescriptor(ProcessHandle process) {
    try (var links = Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/fd"))) {
      for (Path link : links) {
        if (Files.readSymbolicLink(link).toString().contains("pidfd")) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      return false;
    }
  }
}
