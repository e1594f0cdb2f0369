package io.tidelog.system.security;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.security.SecureCluster.startWithSasl;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cli.admin.Polling;
import io.tidelog.system.compatibility.WireClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

/** Many clients at once. {@code -Dstorm.connections} sets their number. */
class ConnectionStormTest {
  private static final int CONNECTION_COUNT = Integer.getInteger("storm.connections", 1000);

  @Test
  void authenticatesEveryClientOfReconnectStorm() throws Exception {
    try (var secure = startWithSasl(1, true);
        Admin admin = Admin.create(secure.getProperties("admin"));
        var probe = new LatencyProbe(secure, admin);
        var threads = Executors.newFixedThreadPool(200)) {
      List<Future<WireClient>> clients =
          threads.invokeAll(
              IntStream.range(0, CONNECTION_COUNT)
                  .<Callable<WireClient>>mapToObj(
                      index ->
                          () ->
                              index % 2 == 0
                                  ? secure.connectAs(0, "admin")
                                  : secure.connectWithScram(0, "admin"))
                  .toList());
      System.out.println("During the handshakes: " + probe.takeMaxLatency());
      for (Future<WireClient> future : clients) {
        try (WireClient client = future.get()) {
          assertEquals(
              1,
              client
                  .<MetadataResponseData>callBroker(new MetadataRequestData(), 9)
                  .brokers()
                  .size());
        }
      }
    }
  }

  @Test
  void keepsIdleConnectionsWhileServingAnotherClient() {
    try (var secure = startWithSasl(1, false);
        Admin admin = Admin.create(secure.getProperties("admin"));
        var probe = new LatencyProbe(secure, admin)) {
      List<WireClient> clients =
          IntStream.range(0, CONNECTION_COUNT)
              .parallel()
              .mapToObj(_ -> secure.connectAs(0, "admin"))
              .toList();
      System.out.println("Beside the idle connections: " + probe.takeMaxLatency());
      for (WireClient client : clients) {
        try (client) {
          assertEquals(
              0,
              client
                  .<ApiVersionsResponseData>callBroker(new ApiVersionsRequestData(), 0)
                  .errorCode());
        }
      }
    }
  }

  @Test
  void answersEveryClientThatRequestsAllMetadataAtOnce() {
    try (var secure = startWithSasl(1, false);
        Admin admin = Admin.create(secure.getProperties("admin"))) {
      getResult(
          admin
              .createTopics(
                  IntStream.range(0, 400)
                      .mapToObj(index -> new NewTopic("topic-" + index, 100, (short) 1))
                      .toList())
              .all());
      secure.createUser(admin, "reader");
      for (String prefix : List.of("topic-", "probe", "__")) {
        secure.allowOperations(admin, "reader", ResourceType.TOPIC, prefix, AclOperation.DESCRIBE);
      }
      List<WireClient> clients =
          Stream.generate(() -> secure.connectAs(0, "reader")).limit(1000).toList();
      try (var probe = new LatencyProbe(secure, admin)) {
        for (int round = 0; round < 2; round++) {
          clients.forEach(
              client -> client.sendRequest(new MetadataRequestData().setTopics(null), 12));
          if (round == 0) {
            // Exceeds the time after which a broker closes a connection that holds scarce memory.
            Polling.sleepFor(Duration.ofSeconds(6));
          }
          assertEquals(
              clients.size(),
              clients.parallelStream()
                  .filter(client -> client.receiveFrame().remaining() > 1_000_000)
                  .count());
          System.out.println("During the responses: " + probe.takeMaxLatency());
        }
      } finally {
        clients.forEach(WireClient::close);
      }
    }
  }
}
