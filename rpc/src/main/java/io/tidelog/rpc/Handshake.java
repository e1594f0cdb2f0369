package io.tidelog.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Checks the protocol version and authenticates both ends without revealing the secret. Each end
 * sends a greeting (magic, version, random nonce) and then a proof: the HMAC-SHA256 of its role and
 * both nonces. The server proves only after it has verified the client, and otherwise sends zeros.
 * On success the handler fires {@link Event#COMPLETED} and removes itself.
 */
final class Handshake extends SimpleChannelInboundHandler<ByteBuf> {
  /** An end of a connection. */
  enum Role {
    CLIENT,
    SERVER
  }

  /** The user event for the following handlers. */
  enum Event {
    COMPLETED
  }

  /** The frame limit for an unauthenticated peer. */
  static final int MAX_FRAME_SIZE_BYTES = 256;

  private static final int MAGIC = 0x544c5250;
  private static final int PROTOCOL_VERSION = 1;
  private static final int TOKEN_SIZE_BYTES = 32;
  private static final int TIMEOUT_MS = 10_000;
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Role role;
  private final String secret;
  private final byte[] localNonce = new byte[TOKEN_SIZE_BYTES];
  private final byte[] remoteNonce = new byte[TOKEN_SIZE_BYTES];
  private boolean greetingReceived;

  Handshake(Role role, String secret) {
    this.role = role;
    this.secret = secret;
    RANDOM.nextBytes(localNonce);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The timer does nothing after the handshake.
  public void channelActive(ChannelHandlerContext context) {
    sendFrame(
        context,
        ByteBuffer.allocate(2 * Integer.BYTES + TOKEN_SIZE_BYTES)
            .putInt(MAGIC)
            .putInt(PROTOCOL_VERSION)
            .put(localNonce)
            .array());
    context
        .executor()
        .schedule(
            () -> {
              if (!context.isRemoved()) {
                context.fireExceptionCaught(
                    new IOException("no handshake within timeoutMs=" + TIMEOUT_MS));
              }
            },
            TIMEOUT_MS,
            TimeUnit.MILLISECONDS);
    context.fireChannelActive();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame)
      throws GeneralSecurityException {
    if (greetingReceived) {
      verifyProof(context, frame);
    } else {
      readGreeting(context, frame);
    }
  }

  private void readGreeting(ChannelHandlerContext context, ByteBuf frame)
      throws GeneralSecurityException {
    if (frame.readInt() != MAGIC) {
      throw new GeneralSecurityException("the peer is not a Tidelog RPC endpoint");
    }
    int version = frame.readInt();
    if (version != PROTOCOL_VERSION) {
      throw new GeneralSecurityException(
          "the peer has protocolVersion=%d, expected %d".formatted(version, PROTOCOL_VERSION));
    }
    frame.readBytes(remoteNonce);
    greetingReceived = true;
    if (role == Role.CLIENT) {
      sendFrame(context, computeProof(role, localNonce, remoteNonce));
    }
  }

  private void verifyProof(ChannelHandlerContext context, ByteBuf frame)
      throws GeneralSecurityException {
    byte[] proof = new byte[TOKEN_SIZE_BYTES];
    frame.readBytes(proof);
    Role remoteRole = role == Role.CLIENT ? Role.SERVER : Role.CLIENT;
    boolean valid = MessageDigest.isEqual(proof, computeProof(remoteRole, remoteNonce, localNonce));
    if (role == Role.SERVER) {
      sendFrame(
          context,
          valid ? computeProof(role, localNonce, remoteNonce) : new byte[TOKEN_SIZE_BYTES]);
    }
    if (!valid) {
      throw new GeneralSecurityException("the peer has another cluster.secret");
    }
    context.pipeline().get(FrameDecoder.class).setMaxFrameSizeBytes(Frame.MAX_SIZE_BYTES);
    context.pipeline().remove(this).fireUserEventTriggered(Event.COMPLETED);
  }

  private byte[] computeProof(Role prover, byte[] proverNonce, byte[] verifierNonce)
      throws GeneralSecurityException {
    Mac mac = Mac.getInstance(MAC_ALGORITHM);
    mac.init(new SecretKeySpec((prover + ":" + secret).getBytes(UTF_8), MAC_ALGORITHM));
    mac.update(proverNonce);
    return mac.doFinal(verifierNonce);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
  private static void sendFrame(ChannelHandlerContext context, byte[] content) {
    context.writeAndFlush(context.alloc().buffer().writeInt(content.length).writeBytes(content));
  }
}
