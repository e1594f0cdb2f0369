package io.tidelog.broker.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.tidelog.broker.protocol.MalformedRequestException;
import io.tidelog.broker.protocol.Messages;
import io.tidelog.broker.protocol.WireWriter;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Parses, handles and encodes the requests of one connection, with Kafka's message classes. */
public final class RequestDispatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestDispatcher.class);

  private static final int MAX_HEADER_BYTES = 64 << 10;

  private final ClientState client;
  private final int maxFieldCount;
  private final EncodingHandler handler;
  private final Executor executor;

  public RequestDispatcher(
      ClientState client, EncodingHandler handler, Executor executor, int maxFieldCount) {
    this.maxFieldCount = maxFieldCount;
    this.client = client;
    this.handler = handler;
    this.executor = executor;
  }

  /**
   * Handles a request, given without its size field, on the executor.
   *
   * @return the response with its size field, or a failure with {@link MalformedRequestException}
   */
  public CompletableFuture<ByteBuf> dispatchRequest(byte[] bytes) {
    return CompletableFuture.completedFuture(bytes)
        .thenComposeAsync(_ -> handleRequest(parseRequest(bytes)), executor);
  }

  private KafkaRequest parseRequest(byte[] bytes) {
    try {
      ByteBuffer buffer = ByteBuffer.wrap(bytes, 0, Math.min(bytes.length, MAX_HEADER_BYTES));
      RequestHeader header = RequestHeader.parse(buffer);
      RequestContext context = client.createContext(header);
      buffer.limit(bytes.length);
      // For an ApiVersions version that is too new to parse, the context returns a placeholder.
      AbstractRequest body =
          header.apiKey().isVersionSupported(header.apiVersion())
              ? AbstractRequest.parseRequest(
                      header.apiKey(),
                      header.apiVersion(),
                      new BoundedReadable(buffer, maxFieldCount))
                  .request
              : context.parseRequest(buffer).request;
      RepetitionLimit.verifyRequest(body.data());
      return new KafkaRequest(context, body);
    } catch (RuntimeException e) {
      throw new MalformedRequestException(
          "Request cannot be parsed: " + Objects.requireNonNullElse(e.getCause(), e));
    }
  }

  private CompletableFuture<ByteBuf> handleRequest(KafkaRequest request) {
    return CompletableFuture.completedFuture(request)
        .thenCompose(_ -> handler.handleRequest(request, client))
        .exceptionallyAsync(
            error -> encodeError(request, Errors.maybeUnwrapException(error)), executor)
        .thenApply(body -> addHeader(request.context().header, body));
  }

  private static ByteBuf encodeError(KafkaRequest request, Throwable error) {
    if (error instanceof MalformedRequestException malformed) {
      throw malformed;
    }
    if (!(error instanceof ApiException)) {
      LOGGER.error("The handler of {} failed", request.context().header.apiKey(), error);
    }
    AbstractResponse response = request.body().getErrorResponse(error);
    return Messages.encodeMessage(response.data(), request.getVersion());
  }

  private static ByteBuf addHeader(RequestHeader requestHeader, ByteBuf body) {
    var writer = new WireWriter();
    writer.wrapBuffer(
        Unpooled.buffer(16),
        requestHeader.apiKey().responseHeaderVersion(requestHeader.apiVersion()) > 0);
    ByteBuf header = writer.getBuffer();
    header.setInt(
        writer.beginResponse(requestHeader.correlationId()),
        header.writerIndex() - Integer.BYTES + body.readableBytes());
    // A direct header lets the channel write a shared direct body without a copy.
    return Unpooled.wrappedBuffer(
        body.isDirect() ? ByteBufAllocator.DEFAULT.directBuffer(16).writeBytes(header) : header,
        body);
  }
}
