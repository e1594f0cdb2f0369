package io.tidelog.broker.network;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;

/** Creates the state of a connection for the tests of other packages. */
public final class ClientStates {
  private ClientStates() {}

  public static ClientState createClient() {
    return new ClientState(new InetSocketAddress(InetAddress.getLoopbackAddress(), 1), "PLAINTEXT");
  }

  public static ClientState createClient(String softwareName, String softwareVersion) {
    ClientState client = createClient();
    client.recordHandshake((short) 3, softwareName, softwareVersion);
    return client;
  }

  public static KafkaRequest createRequest(
      ClientState client, String clientId, AbstractRequest body) {
    client.recordApi(body.apiKey());
    return new KafkaRequest(
        client.createContext(new RequestHeader(body.apiKey(), body.version(), clientId, 0)),
        body,
        Runnable::run,
        client);
  }

  /** Returns whether a periodic check closes the idle connection. */
  public static boolean shouldClose(ClientState client) {
    return client.shouldCloseWhenIdle();
  }

  public static ClientState createClientAt(String ipAddress, String clientId) {
    var client =
        new ClientState(new InetSocketAddress(InetAddress.ofLiteral(ipAddress), 1), "DEFAULT");
    client.recordHeader(new RequestHeader(ApiKeys.PRODUCE, (short) 9, clientId, 0));
    return client;
  }

  public static void closeClient(ClientState client) {
    client.closure.complete(null);
  }
}
