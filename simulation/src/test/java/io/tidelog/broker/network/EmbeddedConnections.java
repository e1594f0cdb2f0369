package io.tidelog.broker.network;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import org.apache.kafka.common.protocol.ApiKeys;

/** Gives the simulation the connections that {@link SocketServer} creates. */
public final class EmbeddedConnections {
  private EmbeddedConnections() {}

  public static void addConnection(
      Channel channel,
      Map<ApiKeys, ApiEndpoint> endpoints,
      ListenerResources resources,
      NetworkLoop loop,
      String softwareName) {
    var client = new ClientState(new InetSocketAddress(InetAddress.getLoopbackAddress(), 1), "");
    client.recordHandshake((short) 3, softwareName, "");
    channel.pipeline().addLast(new Connection(channel, client, endpoints, resources, loop));
  }
}
