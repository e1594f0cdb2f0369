package io.tidelog.broker.security;

import static java.util.Objects.requireNonNull;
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
import io.tidelog.broker.network.RequestDispatcher;
import io.tidelog.broker.protocol.MalformedRequestException;
import io.tidelog.broker.protocol.Messages;
import java.security.InvalidKeyException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.SaslAuthenticateRequest;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;

/**
 * The SASL phase of one connection. It has its own framing and answers only ApiVersions,
 * SaslHandshake and SaslAuthenticate, so no other handler sees an unauthenticated byte. It leaves
 * the pipeline on success. Frames are handled one at a time on an executor, since a password hash
 * takes milliseconds. Nothing that the client sent is logged.
 */
final class SaslExchange extends ByteToMessageDecoder {
  /** What the exchanges of one listener share. */
  record Shared(
      List<String> mechanisms,
      Credentials credentials,
      EncodingHandler apiVersions,
      Executor executor) {}

  private static final int MAX_BUFFERED_BYTES = 64 << 10;
  private static final int MAX_FRAME_COUNT = 8;

  /** Limits the rate at which one connection after another can guess passwords. */
  private static final long FAILURE_DELAY_MS = 100;

  private final Shared shared;
  private final RequestDispatcher dispatcher;
  private final Promise<KafkaPrincipal> outcome;
  private int frameCount;
  private boolean frameInProgress;

  // The executor writes these while frameInProgress is set.
  private @Nullable SaslMechanism server;
  private boolean rawTokens;
  private @Nullable String failure;

  SaslExchange(Shared shared, ClientState client, Promise<KafkaPrincipal> outcome) {
    this.shared = shared;
    this.outcome = outcome;
    dispatcher =
        new RequestDispatcher(client, this::handleRequest, shared.executor(), MAX_BUFFERED_BYTES);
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
      startFrame(
          context, ByteBufUtil.getBytes(input.skipBytes(Integer.BYTES).readSlice(sizeBytes)));
    }
  }

  private void startFrame(ChannelHandlerContext context, byte[] frame) {
    frameInProgress = true;
    if (++frameCount > MAX_FRAME_COUNT) {
      failExchange("it sent more than " + MAX_FRAME_COUNT + " requests before authenticating");
      return;
    }
    CompletableFuture<ByteBuf> response =
        rawTokens
            ? CompletableFuture.supplyAsync(() -> answerRawToken(frame), shared.executor())
            : dispatcher.dispatchRequest(frame);
    var _ =
        response.whenCompleteAsync(
            (bytes, error) ->
                completeFrame(context, error == null ? bytes : Unpooled.EMPTY_BUFFER, error),
            context.executor());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
  private void completeFrame(
      ChannelHandlerContext context, ByteBuf response, @Nullable Throwable error) {
    if (error != null || failure != null) {
      String reason =
          requireNonNullElse(
              failure, "it sent a malformed request, or one that needs authentication");
      context
          .executor()
          .schedule(
              () -> {
                context.writeAndFlush(response);
                failExchange(reason);
              },
              FAILURE_DELAY_MS,
              TimeUnit.MILLISECONDS);
      return;
    }
    context.writeAndFlush(response);
    String user = server == null ? null : server.getAuthenticatedUser();
    if (user != null) {
      if (outcome.trySuccess(new KafkaPrincipal(KafkaPrincipal.USER_TYPE, user))) {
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

  private CompletableFuture<ByteBuf> handleRequest(KafkaRequest request, ClientState client) {
    if (request.body() instanceof ApiVersionsRequest && server == null) {
      return shared.apiVersions().handleRequest(request, client);
    }
    ApiMessage response =
        switch (request.body()) {
          case SaslHandshakeRequest handshake when server == null -> selectMechanism(handshake);
          case SaslAuthenticateRequest token when server != null ->
              new SaslAuthenticateResponseData()
                  .setAuthBytes(evaluateToken(token.data().authBytes()));
          default -> throw new MalformedRequestException("The request needs authentication");
        };
    return CompletableFuture.completedFuture(
        Messages.encodeMessage(response, request.getVersion()));
  }

  private SaslHandshakeResponseData selectMechanism(SaslHandshakeRequest request) {
    var response = new SaslHandshakeResponseData().setMechanisms(shared.mechanisms());
    if (!shared.mechanisms().contains(request.data().mechanism())) {
      failure = "its SASL mechanism is not in " + SecuritySettings.SASL_MECHANISMS.key();
      return response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code());
    }
    server = shared.credentials().createServer(request.data().mechanism());
    // After version 0, tokens have a size field but no Kafka header.
    rawTokens = request.version() == 0;
    return response;
  }

  private ByteBuf answerRawToken(byte[] token) {
    byte[] challenge = evaluateToken(token);
    return Unpooled.buffer().writeInt(challenge.length).writeBytes(challenge);
  }

  private byte[] evaluateToken(byte[] token) {
    try {
      return requireNonNull(server).evaluateToken(token);
    } catch (SaslException | InvalidKeyException | RuntimeException e) {
      // The exception's message may quote the token.
      failure = "its SASL credentials are invalid";
      throw new SaslAuthenticationException("Authentication failed: invalid user name or password");
    }
  }
}
