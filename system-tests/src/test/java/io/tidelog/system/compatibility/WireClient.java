package io.tidelog.system.compatibility;

import io.tidelog.common.Address;
import io.tidelog.system.TestCluster;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** A connection that sends single requests at a chosen version, and retries nothing. */
final class WireClient implements AutoCloseable {
  private final Socket socket;
  private final Queue<RequestHeader> pendingHeaders = new ArrayDeque<>();
  private int nextCorrelationId;

  WireClient(Address address) {
    try {
      socket = new Socket(address.host(), address.port());
      socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      socket.setTcpNoDelay(true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @SuppressWarnings({
    "unchecked",
    "TypeParameterUnusedInFormals"
  }) // The API key determines the type.
  <R extends ApiMessage> R call(ApiMessage request, int version) {
    sendRequest(request, version);
    return (R) receiveResponse();
  }

  void sendRequest(ApiMessage request, int version) {
    var header =
        new RequestHeader(
            ApiKeys.forId(request.apiKey()), (short) version, "wire-client", nextCorrelationId++);
    pendingHeaders.add(header);
    ByteBuffer body =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
    try {
      socket
          .getOutputStream()
          .write(
              ByteBuffer.allocate(Integer.BYTES + body.remaining())
                  .putInt(body.remaining())
                  .put(body)
                  .array());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  ApiMessage receiveResponse() {
    try {
      var input = new DataInputStream(socket.getInputStream());
      return AbstractResponse.parseResponse(
              ByteBuffer.wrap(input.readNBytes(input.readInt())), pendingHeaders.remove())
          .data();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
