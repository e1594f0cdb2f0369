package io.tidelog.broker.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.channel.EventLoopGroup;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.common.Address;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ControllerProtocol;
import io.tidelog.controller.client.ControllerProtocol.LeaderTerm;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcServer;
import io.tidelog.rpc.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.requests.DescribeQuorumRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DescribeQuorumHandlerTest {
  private final EventLoopGroup group = Transport.createGroup("test", 1);
  private final Settings settings = new Settings(Map.of());

  @AfterEach
  void closeGroup() {
    Transport.closeGroup(group);
  }

  @Test
  void reportsALeaderThatTheConfiguredListLacks() throws Exception {
    var client = new RpcClient(group.next(), settings);
    List<Address> addresses = new CopyOnWriteArrayList<>();
    for (LeaderTerm term :
        List.of(LeaderTerm.NONE, LeaderTerm.NONE, new LeaderTerm(1, "cluster"))) {
      var server = new RpcServer(group, settings);
      server.addHandler(
          ControllerProtocol.AWAIT_LEADER_TERM,
          _ -> CompletableFuture.completedFuture(term.withAddresses(addresses)));
      addresses.add(server.startListening(0));
      // The handler's short timeout must not include class loading or the handshake.
      client
          .callMethod(addresses.getLast(), ControllerProtocol.AWAIT_LEADER_TERM, 0L, 30_000)
          .get();
    }
    var handler =
        new DescribeQuorumHandler(
            () -> List.of(addresses.getFirst()), client, new AdminFixture().logAccess);
    var body =
        new DescribeQuorumRequest.Builder(
                DescribeQuorumRequest.singletonRequest(Topic.CLUSTER_METADATA_TOPIC_PARTITION))
            .build();

    var response =
        handler
            .handleRequest(new KafkaRequest(null, body, Runnable::run, null, 0, () -> false))
            .get(30, TimeUnit.SECONDS);

    assertEquals(2, response.topics().getFirst().partitions().getFirst().leaderId());
    assertEquals(3, response.nodes().size());
  }
}
