package io.tidelog.broker.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidelog.broker.protocol.MalformedRequestException;
import io.tidelog.broker.protocol.Messages;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.broker.protocol.WireWriter;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Parses, handles and encodes a request off the event loop, with Kafka's message classes. */
public final class HandlerProcessor implements RequestProcessor {
  private static final Logger LOGGER = LoggerFactory.getLogger(HandlerProcessor.class);

  private final Connection connection;
  private final EncodingHandler handler;
  private final Executor executor;
  private final InetSocketAddress clientAddress;

  public HandlerProcessor(Connection connection, EncodingHandler handler, Executor executor) {
    this.connection = connection;
    this.handler = handler;
    this.executor = executor;
    clientAddress = (InetSocketAddress) connection.getChannel().remoteAddress();
  }

  @Override
  public PendingResponse startRequest(short version, int correlationId, WireReader reader) {
    int sizeBytes = reader.getSizeBytes();
    byte[] bytes = ByteBufUtil.getBytes(reader.getBuffer(), reader.getStartIndex(), sizeBytes);
    MemoryBudget memory = connection.getResources().requestMemory();
    memory.addUsage(sizeBytes);
    CompletableFuture<ByteBuf> response =
        CompletableFuture.completedFuture(bytes)
            .thenComposeAsync(_ -> handleRequest(parseRequest(bytes)), executor);
    var _ =
        response.whenComplete(
            (_, _) -> {
              memory.addUsage(-sizeBytes);
              connection.wakeUp();
            });
    return new HandlerResponse(response);
  }

  private KafkaRequest parseRequest(byte[] bytes) {
    try {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      var context =
          new RequestContext(
              RequestHeader.parse(buffer),
              connection.getChannel().id().asShortText(),
              clientAddress.getAddress(),
              Optional.of(clientAddress.getPort()),
              KafkaPrincipal.ANONYMOUS,
              ListenerName.forSecurityProtocol(SecurityProtocol.PLAINTEXT),
              SecurityProtocol.PLAINTEXT,
              connection.getClient().getInformation(),
              false);
      return new KafkaRequest(context, context.parseRequest(buffer).request);
    } catch (RuntimeException e) {
      throw new MalformedRequestException(
          "Request cannot be parsed: " + Objects.requireNonNullElse(e.getCause(), e));
    }
  }

  private CompletableFuture<ByteBuf> handleRequest(KafkaRequest request) {
    return CompletableFuture.completedFuture(request)
        .thenCompose(_ -> handler.handle(request, connection.getClient()))
        .exceptionallyAsync(error -> encodeError(request, getCause(error)), executor)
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
    return Messages.encode(response.data(), request.getVersion());
  }

  private static ByteBuf addHeader(RequestHeader requestHeader, ByteBuf body) {
    var writer = new WireWriter();
    writer.wrap(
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

  private static Throwable getCause(Throwable error) {
    return error instanceof CompletionException
        ? Objects.requireNonNullElse(error.getCause(), error)
        : error;
  }

  private record HandlerResponse(CompletableFuture<ByteBuf> response) implements PendingResponse {
    @Override
    public boolean tryWrite(ResponseOutput output) {
      if (!response.isDone()) {
        return false;
      }
      if (response.isCompletedExceptionally()
          && response.exceptionNow() instanceof MalformedRequestException malformed) {
        throw malformed;
      }
      output.addResponse(response.join());
      return true;
    }

    @Override
    public void cancel() {
      var _ = response.thenAccept(ByteBuf::release);
    }
  }
}
