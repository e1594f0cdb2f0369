package io.tidelog.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/// Negotiates the protocol version and authenticates both ends without revealing a secret. Each end
/// sends a big-endian greeting, to which a later version may append fields:
///
///     offset  size  field
///          0     4  magic
///          4     4  maxVersion
///          8    32  a random nonce
///         40     4  minVersion  absent in version 1
///
/// A proof is the HMAC-SHA256 of the sender's role and both greetings. The client sends one for
/// each of its secrets. The server answers with its proof for a secret that matched, or with zeros.
/// On success the handler fires [Completion] and removes itself.
final class Handshake extends SimpleChannelInboundHandler<ByteBuf> {
  /** An end of a connection. */
  enum Role {
    CLIENT,
    SERVER
  }

  /** The protocol versions that one end speaks, inclusive. */
  record VersionRange(int minVersion, int maxVersion) {
    static final VersionRange SUPPORTED = new VersionRange(2, 2);
  }

  /** The user event for the following handlers, with the highest version that both ends speak. */
  record Completion(int protocolVersion) {}

  /** The frame limit for an unauthenticated peer. */
  static final int MAX_FRAME_SIZE_BYTES = 256;

  private static final int MAGIC = 0x544c5250;
  private static final int TOKEN_SIZE_BYTES = 32;
  private static final int TIMEOUT_MS = 10_000;
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Role role;
  private final List<String> secrets;
  private final VersionRange versions;
  private final byte[] localGreeting;
  private byte[] remoteGreeting = {};
  private int protocolVersion;
  private @Nullable Future<?> timer;

  Handshake(Role role, List<String> secrets) {
    this(role, secrets, VersionRange.SUPPORTED);
  }

  Handshake(Role role, List<String> secrets, VersionRange versions) {
    this.role = role;
    this.secrets = secrets;
    this.versions = versions;
    byte[] nonce = new byte[TOKEN_SIZE_BYTES];
    RANDOM.nextBytes(nonce);
    localGreeting =
        ByteBuffer.allocate(3 * Integer.BYTES + TOKEN_SIZE_BYTES)
            .putInt(MAGIC)
            .putInt(versions.maxVersion())
            .put(nonce)
            .putInt(versions.minVersion())
            .array();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    sendFrame(context, localGreeting);
    timer =
        context
            .executor()
            .schedule(
                () ->
                    context.fireExceptionCaught(
                        new IOException("no handshake within timeoutMs=" + TIMEOUT_MS)),
                TIMEOUT_MS,
                TimeUnit.MILLISECONDS);
    context.fireChannelActive();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame)
      throws GeneralSecurityException {
    if (remoteGreeting.length > 0) {
      verifyProofs(context, frame);
    } else {
      readGreeting(context, frame);
    }
  }

  private void readGreeting(ChannelHandlerContext context, ByteBuf frame)
      throws GeneralSecurityException {
    byte[] greeting = ByteBufUtil.getBytes(frame);
    if (frame.readInt() != MAGIC) {
      throw new GeneralSecurityException("the peer is not a Tidelog RPC endpoint");
    }
    int maxVersion = frame.readInt();
    int minVersion = frame.skipBytes(TOKEN_SIZE_BYTES).isReadable() ? frame.readInt() : maxVersion;
    protocolVersion = Math.min(maxVersion, versions.maxVersion());
    if (protocolVersion < Math.max(minVersion, versions.minVersion())) {
      throw new GeneralSecurityException(
          "the peer runs a release with RPC versions %d to %d, and this one has %d to %d; see CHANGELOG.md for the upgrade"
              .formatted(minVersion, maxVersion, versions.minVersion(), versions.maxVersion()));
    }
    remoteGreeting = greeting;
    if (role == Role.CLIENT) {
      var proofs = ByteBuffer.allocate(secrets.size() * TOKEN_SIZE_BYTES);
      for (String secret : secrets) {
        proofs.put(computeProof(role, secret));
      }
      sendFrame(context, proofs.array());
    }
  }

  private void verifyProofs(ChannelHandlerContext context, ByteBuf frame)
      throws GeneralSecurityException {
    String sharedSecret = findProvenSecret(frame);
    if (role == Role.SERVER) {
      sendFrame(
          context,
          sharedSecret == null ? new byte[TOKEN_SIZE_BYTES] : computeProof(role, sharedSecret));
    }
    if (sharedSecret == null) {
      throw new GeneralSecurityException("the peer has another cluster.secret");
    }
    context.pipeline().get(FrameDecoder.class).setMaxFrameSizeBytes(Frame.MAX_SIZE_BYTES);
    context.pipeline().remove(this).fireUserEventTriggered(new Completion(protocolVersion));
  }

  private @Nullable String findProvenSecret(ByteBuf proofs) throws GeneralSecurityException {
    Role remoteRole = role == Role.CLIENT ? Role.SERVER : Role.CLIENT;
    byte[] proof = new byte[TOKEN_SIZE_BYTES];
    while (proofs.isReadable()) {
      proofs.readBytes(proof);
      for (String secret : secrets) {
        if (MessageDigest.isEqual(proof, computeProof(remoteRole, secret))) {
          return secret;
        }
      }
    }
    return null;
  }

  private byte[] computeProof(Role prover, String secret) throws GeneralSecurityException {
    Mac mac = Mac.getInstance(MAC_ALGORITHM);
    mac.init(new SecretKeySpec((prover + ":" + secret).getBytes(UTF_8), MAC_ALGORITHM));
    byte[] clientGreeting = role == Role.CLIENT ? localGreeting : remoteGreeting;
    mac.update((byte) clientGreeting.length);
    mac.update(clientGreeting);
    return mac.doFinal(role == Role.CLIENT ? remoteGreeting : localGreeting);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
  private static void sendFrame(ChannelHandlerContext context, byte[] content) {
    context.writeAndFlush(context.alloc().buffer().writeInt(content.length).writeBytes(content));
  }
}
