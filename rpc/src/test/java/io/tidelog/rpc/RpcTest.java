package io.tidelog.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.tidelog.common.Address;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.RpcException.Kind;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RpcTest {
  record Payload(int sequence, ByteBuf data) {}

  private static final RpcMethod<Payload, Payload> ECHO =
      new RpcMethod<>("echo", Payload.class, Payload.class);
  private static final RpcMethod<String, Void> BLOCK =
      new RpcMethod<>("block", String.class, Void.class);
  private static final RpcMethod<Void, String> GREET =
      new RpcMethod<>("greet", Void.class, String.class);
  private static final Settings SETTINGS =
      new Settings(Map.of("cluster.secret", "expected-secret"));
  private static final long TIMEOUT_MS = 30_000;

  private final EventLoopGroup group = Transport.createGroup("rpc-test", 2);
  private final CompletableFuture<RpcConnection> blockedConnection = new CompletableFuture<>();
  private final CompletableFuture<Void> blockResponse = new CompletableFuture<>();
  private final RpcServer server = createServer();
  private final Address address = server.startListening(0);
  private final RpcClient client = new RpcClient(group.next(), SETTINGS);

  private RpcServer createServer() {
    var newServer = new RpcServer(group, SETTINGS);
    newServer.addHandler(ECHO, request -> completedFuture(request));
    newServer.addHandler(GREET, _ -> completedFuture("hello"));
    newServer.addHandler(
        BLOCK,
        (_, connection) -> {
          blockedConnection.complete(connection);
          return blockResponse;
        });
    return newServer;
  }

  @AfterEach
  void closeGroup() {
    Transport.closeGroup(group);
  }

  @CanIgnoreReturnValue
  static RpcException assertFails(Kind expectedKind, CompletableFuture<?> call) {
    var error =
        assertInstanceOf(
            RpcException.class, assertThrows(CompletionException.class, call::join).getCause());
    assertEquals(expectedKind, error.getKind(), error.getMessage());
    return error;
  }

  @Test
  void transfersAttachmentsOfAnySizeAndReleasesThem() {
    for (int sizeBytes : new int[] {1, 4096, 100_000, 70 << 20}) {
      byte[] content = new byte[sizeBytes];
      new Random(sizeBytes).nextBytes(content);
      ByteBuf data = Unpooled.directBuffer(sizeBytes).writeBytes(content);
      Payload response =
          client.callMethod(address, ECHO, new Payload(sizeBytes, data), TIMEOUT_MS).join();
      assertEquals(new Payload(sizeBytes, Unpooled.wrappedBuffer(content)), response);
      assertEquals(0, data.refCnt());
      response.data().release();
    }
  }

  @Test
  void upgradesOnlyAnAuthenticatedConnectionToAByteStream() {
    var method = new RpcMethod<>("upgrade", String.class, Void.class);
    var received = new CompletableFuture<String>();
    server.addUpgradeHandler(
        method,
        (request, channel) -> {
          channel
              .pipeline()
              .addLast(
                  new SimpleChannelInboundHandler<ByteBuf>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                      received.complete(request + ":" + bytes.readByte());
                    }
                  });
          channel.config().setAutoRead(true);
        });
    EventLoop loop = group.next();
    Function<String, CompletableFuture<Channel>> openChannel =
        secret ->
            completedFuture(new RpcClient(loop, new Settings(Map.of("cluster.secret", secret))))
                .thenComposeAsync(
                    newClient -> newClient.openUpgradedChannel(address, method, secret, TIMEOUT_MS),
                    loop);

    assertFails(Kind.HANDSHAKE_FAILED, openChannel.apply("other-secret"));
    Channel channel = openChannel.apply("expected-secret").join();
    channel.writeAndFlush(Unpooled.buffer().writeByte(-7)).syncUninterruptibly();

    assertEquals("expected-secret:-7", received.join());
  }

  @Test
  void countsALargeResponseUntilItsClientHasReadIt() throws InterruptedException {
    var method = new RpcMethod<>("large", Void.class, String.class);
    var requested = new CompletableFuture<Void>();
    var response = new CompletableFuture<String>();
    server.addHandler(
        method,
        _ -> {
          requested.complete(null);
          return response;
        });
    EventLoopGroup clientGroup = Transport.createGroup("rpc-test-client", 1);
    var resumed = new CompletableFuture<Void>();
    try {
      var call =
          new RpcClient(clientGroup.next(), SETTINGS).callMethod(address, method, null, TIMEOUT_MS);
      requested.join();
      var paused = new CompletableFuture<Void>();
      clientGroup.execute(
          () -> {
            paused.complete(null);
            resumed.join();
          });
      paused.join();
      response.complete("x".repeat(32 << 20));
      while (server.getUnsentBodyBytes() < 32 << 20) {
        Thread.sleep(1);
      }
      resumed.complete(null);
      assertEquals(32 << 20, call.join().length());
      while (server.getUnsentBodyBytes() != 0) {
        Thread.sleep(1);
      }
    } finally {
      resumed.complete(null);
      Transport.closeGroup(clientGroup);
    }
  }

  @Test
  void answersCallsOutOfOrder() {
    var blockedCall = client.callMethod(address, BLOCK, "first", RpcClient.NO_TIMEOUT);
    assertEquals("hello", client.callMethod(address, GREET, null, TIMEOUT_MS).join());
    assertFalse(blockedCall.isDone());
    blockResponse.complete(null);
    assertNull(blockedCall.join());
  }

  @Test
  void ignoresResponseAfterTimeout() {
    client.callMethod(address, GREET, null, TIMEOUT_MS).join();
    assertFails(Kind.TIMEOUT, client.callMethod(address, BLOCK, "late", 20));
    blockResponse.complete(null);
    assertEquals("hello", client.callMethod(address, GREET, null, TIMEOUT_MS).join());
  }

  @Test
  void failsCallsOnCloseAndReconnects() {
    var blockedCall = client.callMethod(address, BLOCK, "first", RpcClient.NO_TIMEOUT);
    blockedConnection.join();
    server.close();
    assertFails(Kind.DISCONNECTED, blockedCall);
    ByteBuf data = Unpooled.buffer().writeInt(1);
    assertFails(
        Kind.UNREACHABLE,
        client.callMethod(address, ECHO, new Payload(0, data), RpcClient.NO_TIMEOUT));
    assertEquals(0, data.refCnt());
    createServer().startListening(address.port());
    assertEquals("hello", client.callMethod(address, GREET, null, TIMEOUT_MS).join());
  }

  @Test
  void notifiesHandlerOfClosedConnection() {
    var blockedCall = client.callMethod(address, BLOCK, "first", TIMEOUT_MS);
    var closed = new CompletableFuture<Boolean>();
    blockedConnection.join().addCloseListener(() -> closed.complete(true));
    client.closeConnection(address);
    assertTrue(closed.join());
    assertFails(Kind.DISCONNECTED, blockedCall);
  }

  @Test
  void reportsFailedAndUnknownMethods() {
    blockResponse.completeExceptionally(new IllegalStateException("handler failure"));
    assertTrue(
        assertFails(Kind.REMOTE_ERROR, client.callMethod(address, BLOCK, "", TIMEOUT_MS))
            .getMessage()
            .contains("handler failure"));
    assertTrue(
        RpcException.isUnknownMethod(
            assertFails(
                Kind.REMOTE_ERROR,
                client.callMethod(
                    address,
                    new RpcMethod<>("unknown", Void.class, Void.class),
                    null,
                    TIMEOUT_MS))));
  }

  @Test
  void refusesOversizedRequest() {
    ByteBuf data = Unpooled.buffer().writeZero(Frame.MAX_SIZE_BYTES);
    assertFails(
        Kind.LIMIT_EXCEEDED, client.callMethod(address, ECHO, new Payload(0, data), TIMEOUT_MS));
    assertEquals(0, data.refCnt());
  }

  @Test
  void rejectsClientWithAnotherSecret() {
    for (String secret : List.of("", "other-secret")) {
      var otherClient = new RpcClient(group.next(), new Settings(Map.of("cluster.secret", secret)));
      assertTrue(
          assertFails(Kind.HANDSHAKE_FAILED, otherClient.callMethod(address, BLOCK, "", TIMEOUT_MS))
              .getMessage()
              .contains("cluster.secret"));
    }
    assertFalse(blockedConnection.isDone());
  }

  @Test
  void closesConnectionOnLargeFrameBeforeAuthentication() throws IOException {
    try (var socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write(new byte[] {1, 0, 0, 0, 0});
      int greetingSizeBytes = 48;
      assertEquals(greetingSizeBytes, socket.getInputStream().readAllBytes().length);
    }
  }

  @Test
  void refusesExposedListenerWithoutSecret() {
    var exposedServer = new RpcServer(group, new Settings(Map.of("bind.host", "0.0.0.0")));
    assertTrue(
        assertThrows(ConfigurationException.class, () -> exposedServer.startListening(0))
            .getMessage()
            .contains("cluster.secret"));
  }

  @Test
  void refusesUnencryptedTrafficBeyondLoopbackUnlessAllowed() {
    Settings exposed = SETTINGS.withValue(NodeSettings.BIND_HOST, "0.0.0.0");
    var remoteAddress = new InetSocketAddress("192.0.2.1", 9093);
    assertTrue(
        assertThrows(
                ConfigurationException.class, () -> RpcSecurity.verifyListenerIsProtected(exposed))
            .getMessage()
            .contains("cluster.allow.unencrypted"));
    assertThrows(
        ConfigurationException.class,
        () -> RpcSecurity.verifyConnectionIsProtected(SETTINGS, remoteAddress));
    for (Settings accepted :
        List.of(
            exposed.withValue(RpcSettings.ALLOW_UNENCRYPTED, "true"),
            exposed.withValue(RpcSettings.TLS_TRUST_FILE, "trust.pem"))) {
      RpcSecurity.verifyListenerIsProtected(accepted);
      RpcSecurity.verifyConnectionIsProtected(accepted, remoteAddress);
    }
  }

  @Test
  void idleUnauthenticatedConnectionsAreEvictedAndLockNobodyOut() throws IOException {
    var establishedCall = client.callMethod(address, BLOCK, "", TIMEOUT_MS);
    blockedConnection.join();
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() <= RpcServer.MAX_UNAUTHENTICATED_CONNECTION_COUNT) {
        sockets.add(new Socket(address.host(), address.port()));
        sockets.getLast().getInputStream().skipNBytes(48);
      }
      sockets.getFirst().setSoTimeout(2000);
      assertEquals(-1, sockets.getFirst().getInputStream().read());
      assertEquals(
          "hello",
          new RpcClient(group.next(), SETTINGS)
              .callMethod(address, GREET, null, TIMEOUT_MS)
              .join());
      assertFalse(establishedCall.isDone());
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void refusesCallsWhileTheEventLoopsQueueIsFull() {
    var eventLoop = group.next();
    var blockedClient = new RpcClient(eventLoop, SETTINGS);
    var resumed = new CompletableFuture<Void>();
    eventLoop.execute(resumed::join);
    byte[] content = new byte[32 << 20];
    List<CompletableFuture<Payload>> calls = new ArrayList<>();
    for (int index = 0; index < 9; index++) {
      calls.add(
          blockedClient.callMethod(
              address, ECHO, new Payload(index, Unpooled.wrappedBuffer(content)), TIMEOUT_MS));
    }
    long failedCount = calls.stream().filter(CompletableFuture::isDone).count();
    blockedClient.close();
    resumed.complete(null);
    assertEquals(1, failedCount);
    assertFails(Kind.LIMIT_EXCEEDED, calls.getLast());
  }

  @Test
  void namesThePortInUse() {
    assertTrue(
        assertThrows(
                ConfigurationException.class, () -> createServer().startListening(address.port()))
            .getMessage()
            .contains("rpc.port=" + address.port()));
  }
}
