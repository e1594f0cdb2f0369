package io.tidelog.tools.client;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/**
 * A blocking connection that sends requests at a chosen version, and retries nothing. An I/O error
 * or a timeout is an UncheckedIOException. Not thread-safe.
 */
public class KafkaConnection implements AutoCloseable {
  /** To reach each owner without a home, list it in kafka.routing.owner.client.ids. */
  public static final String DEFAULT_CLIENT_ID = "wire-client";

  private final Socket socket;
  private final Queue<RequestHeader> pendingHeaders = new ArrayDeque<>();
  private int nextCorrelationId;
  private String clientId = DEFAULT_CLIENT_ID;

  public KafkaConnection(String host, int port, Duration timeout) {
    this(new Socket(), timeout);
    try {
      socket.connect(new InetSocketAddress(host, port), (int) timeout.toMillis());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public KafkaConnection(Socket socket, Duration timeout) {
    this.socket = socket;
    try {
      socket.setSoTimeout((int) timeout.toMillis());
      socket.setTcpNoDelay(true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void setClientId(String clientId) {
    this.clientId = clientId;
  }

  @SuppressWarnings({
    "unchecked",
    "TypeParameterUnusedInFormals"
  }) // The API key determines the type.
  public <R extends ApiMessage> R callBroker(ApiMessage request, int version) {
    sendRequest(request, version);
    return (R) receiveResponse();
  }

  public void sendRequest(ApiMessage request, int version) {
    var header =
        new RequestHeader(
            ApiKeys.forId(request.apiKey()), (short) version, clientId, nextCorrelationId++);
    pendingHeaders.add(header);
    sendBytes(encodeRequest(header, request));
  }

  /** Returns the request with its size field. */
  public static byte[] encodeRequest(RequestHeader header, ApiMessage request) {
    ByteBuffer body =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, header.apiVersion());
    return ByteBuffer.allocate(Integer.BYTES + body.remaining())
        .putInt(body.remaining())
        .put(body)
        .array();
  }

  public void sendBytes(byte[] bytes) {
    try {
      socket.getOutputStream().write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public ApiMessage receiveResponse() {
    return AbstractResponse.parseResponse(receiveFrame(), pendingHeaders.remove()).data();
  }

  /** Discards the next response, and returns its size in bytes. */
  public int skipResponse() {
    try {
      var input = new DataInputStream(socket.getInputStream());
      int sizeBytes = input.readInt();
      input.skipNBytes(sizeBytes);
      pendingHeaders.remove();
      return sizeBytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the next response without its size field. */
  public ByteBuffer receiveFrame() {
    try {
      var input = new DataInputStream(socket.getInputStream());
      return ByteBuffer.wrap(input.readNBytes(input.readInt()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits for the next byte, and returns whether the server closed the connection instead. */
  public boolean isClosedByServer() {
    try {
      return socket.getInputStream().read() < 0;
    } catch (SocketTimeoutException e) {
      throw new UncheckedIOException(e);
    } catch (IOException e) {
      return true;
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
