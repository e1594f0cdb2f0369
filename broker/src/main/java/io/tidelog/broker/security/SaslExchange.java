package io.tidelog.broker.security;

import static java.util.Objects.requireNonNullElse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.Promise;
import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.EncodingHandler;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.network.RequestCodec;
import io.tidelog.broker.network.ResponseBody;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;

/**
 * The SASL phase of one connection. It has its own framing and parses only ApiVersions,
 * SaslHandshake and SaslAuthenticate, so no other handler sees an unauthenticated byte. It leaves
 * the pipeline on success. Frames are handled one at a time on an executor, since a password hash
 * takes milliseconds.
 */
final class SaslExchange extends ByteToMessageDecoder {
  private static final int MAX_BUFFERED_BYTES = 32 << 10;
  private static final int MAX_FRAME_COUNT = 8;
  private static final int MAX_FIELD_COUNT = 64;

  private final SaslSession session;
  private final EncodingHandler apiVersions;
  private final Executor executor;
  private final ClientState client;
  private final Promise<KafkaPrincipal> outcome;
  private int frameCount;
  private boolean frameInProgress;

  SaslExchange(
      SaslSession session,
      EncodingHandler apiVersions,
      Executor executor,
      ClientState client,
      Promise<KafkaPrincipal> outcome) {
    this.session = session;
    this.apiVersions = apiVersions;
    this.executor = executor;
    this.client = client;
    this.outcome = outcome;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    int sizeBytes = input.readableBytes() < Integer.BYTES ? 0 : input.getInt(input.readerIndex());
    if (outcome.isDone()) {
      input.skipBytes(input.readableBytes());
    } else if (sizeBytes < 0
        || sizeBytes > MAX_BUFFERED_BYTES - Integer.BYTES
        || input.readableBytes() > MAX_BUFFERED_BYTES) {
      input.skipBytes(input.readableBytes());
      failExchange("it sent more than " + MAX_BUFFERED_BYTES + " bytes before authenticating");
    } else if (!frameInProgress && input.readableBytes() >= Integer.BYTES + sizeBytes) {
      startFrame(context, input.skipBytes(Integer.BYTES).readSlice(sizeBytes));
    }
  }

  private void startFrame(ChannelHandlerContext context, ByteBuf frame) {
    frameInProgress = true;
    if (++frameCount > MAX_FRAME_COUNT) {
      failExchange("it sent more than " + MAX_FRAME_COUNT + " requests before authenticating");
    } else if (!session.expectsRawToken()
        && (frame.readableBytes() < Short.BYTES || !session.expectsApi(frame.getShort(0)))) {
      failExchange("it sent a request that needs authentication");
    } else {
      byte[] bytes = ByteBufUtil.getBytes(frame);
      var _ =
          CompletableFuture.supplyAsync(() -> answerFrame(bytes), executor)
              .whenCompleteAsync(
                  (response, error) ->
                      completeFrame(
                          context, error == null ? response : Unpooled.EMPTY_BUFFER, error),
                  context.executor());
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
  private void completeFrame(
      ChannelHandlerContext context, ByteBuf response, @Nullable Throwable error) {
    if (error != null || session.getFailure() != null) {
      String reason = requireNonNullElse(session.getFailure(), "it sent a malformed request");
      context
          .executor()
          .schedule(
              () -> {
                context.writeAndFlush(response);
                failExchange(reason);
              },
              SaslSession.FAILURE_DELAY_MS,
              TimeUnit.MILLISECONDS);
      return;
    }
    context.writeAndFlush(response);
    KafkaPrincipal principal = session.getPrincipal();
    if (principal != null) {
      if (outcome.trySuccess(principal)) {
        context.pipeline().remove(this);
      }
    } else if (!outcome.isDone()) {
      frameInProgress = false;
      decode(context, internalBuffer(), List.of());
    }
  }

  private void failExchange(String reason) {
    outcome.tryFailure(new SaslAuthenticationException(reason));
  }

  private ByteBuf answerFrame(byte[] frame) {
    if (session.expectsRawToken()) {
      byte[] challenge = session.evaluateToken(frame);
      return Unpooled.buffer().writeInt(challenge.length).writeBytes(challenge);
    }
    RequestCodec.ParsedRequest parsed = RequestCodec.parseRequest(frame, client, MAX_FIELD_COUNT);
    var request = new KafkaRequest(parsed.context(), parsed.body(), Runnable::run, client);
    ResponseBody body;
    try {
      body = answerRequest(request);
    } catch (ApiException | CompletionException e) {
      body =
          ResponseBody.fromMessage(
              request.body().getErrorResponse(Errors.maybeUnwrapException(e)).data(),
              request.getVersion());
    }
    return RequestCodec.frameResponse(request.context().header, body.encoder().apply(0), () -> {});
  }

  private ResponseBody answerRequest(KafkaRequest request) {
    return request.body() instanceof ApiVersionsRequest
        ? apiVersions.handleRequest(request, client).join()
        : ResponseBody.fromMessage(session.answerRequest(request.body()), request.getVersion());
  }
}
