package io.tidelog.rpc;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidelog.common.codec.CodecException;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.codec.Tag;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Feeds arbitrary bytes to the decoders. Set JAZZER_FUZZ=1 for a coverage-guided run. */
class RpcFuzzTest {
  enum Mode {
    FIRST,
    SECOND
  }

  sealed interface Message {}

  @Tag(1)
  record Empty() implements Message {}

  @Tag(2)
  record Scalars(
      boolean flag,
      short small,
      long large,
      double ratio,
      UUID id,
      Mode mode,
      @Nullable String text)
      implements Message {}

  @Tag(3)
  record Vectors(byte[] bytes, int[] ints, long[] longs) implements Message {}

  @Tag(4)
  record Tree(List<Message> children, Map<String, Set<Integer>> index) implements Message {}

  @Tag(5)
  record Attachment(ByteBuf data) implements Message {}

  private static final RpcMethod<Message, Message> ECHO =
      new RpcMethod<>("echo", Message.class, Message.class);
  private static final int MAX_FRAME_SIZE_BYTES = 1 << 16;

  static Stream<byte[]> listValidRequests() {
    List<Message> leaves =
        List.of(
            new Empty(),
            new Scalars(true, (short) -2, Long.MIN_VALUE, 0.5, new UUID(1, 2), Mode.SECOND, "text"),
            new Vectors(new byte[3], new int[] {300}, new long[] {-1, 1}),
            new Attachment(Unpooled.buffer().writeLong(7)));
    return Stream.concat(leaves.stream(), Stream.of(new Tree(leaves, Map.of("key", Set.of(1)))))
        .map(
            message -> {
              Frame frame =
                  Frame.encodeMessage(1, ECHO.getId(), MessageCodec.of(Message.class), message);
              ByteBuf bytes = Unpooled.buffer().writeBytes(frame.head());
              frame.head().release();
              frame.attachments().forEach(attachment -> bytes.writeBytes(attachment.duplicate()));
              return ByteBufUtil.getBytes(bytes);
            });
  }

  @MethodSource("listValidRequests")
  @FuzzTest(maxDuration = "2m")
  void survivesArbitraryInput(byte[] input) {
    if (input != null) {
      verifyInput(input);
    }
  }

  @Test
  void survivesSeededMutations() {
    var random = new Random(1);
    for (byte[] request : listValidRequests().toList()) {
      assertArrayEquals(
          Arrays.copyOfRange(request, 16, request.length),
          Arrays.copyOfRange(serveInput(request, 3, true), 16, request.length));
      for (int count = 0; count < 1000; count++) {
        byte[] input =
            random.nextInt(8) == 0
                ? Arrays.copyOf(request, 1 + random.nextInt(2 * request.length))
                : request.clone();
        for (int changeCount = 1 + random.nextInt(3); changeCount > 0; changeCount--) {
          input[random.nextInt(input.length)] = (byte) random.nextInt();
        }
        verifyInput(input);
      }
    }
  }

  private static void verifyInput(byte[] input) {
    assertArrayEquals(
        serveInput(input, MAX_FRAME_SIZE_BYTES, true),
        serveInput(input, 3, true),
        "The responses depend on how the input was split");
    var _ = serveInput(input, 7, false);
    int headerSizeBytes = Math.min(20, input.length);
    try {
      var _ =
          RecordCodec.of(Message.class)
              .decodeValue(Arrays.copyOfRange(input, headerSizeBytes, input.length));
    } catch (CodecException e) {
      assertNotNull(e.getMessage());
    }
  }

  /** Returns the server's output, after checking that it released all input. */
  private static byte[] serveInput(byte[] input, int chunkSizeBytes, boolean authenticated) {
    var channel = new EmbeddedChannel(new FrameDecoder(MAX_FRAME_SIZE_BYTES));
    if (!authenticated) {
      channel.pipeline().addLast(new Handshake(Handshake.Role.SERVER, List.of("secret")));
    }
    var handlerCalled = new AtomicBoolean();
    channel
        .pipeline()
        .addLast(
            new ServerConnection(
                channel,
                Map.of(
                    ECHO.getId(),
                    new ServerConnection.Endpoint<>(
                        ECHO,
                        (request, _) -> {
                          handlerCalled.set(true);
                          return CompletableFuture.completedFuture(request);
                        })),
                new AtomicLong()));
    ByteBuf inputBuffer = Unpooled.buffer().writeBytes(input);
    while (inputBuffer.isReadable() && channel.isOpen()) {
      channel.writeInbound(
          inputBuffer.readRetainedSlice(Math.min(chunkSizeBytes, inputBuffer.readableBytes())));
    }
    ByteBuf output = Unpooled.buffer();
    for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
      output.writeBytes(part);
      part.release();
    }
    channel.finishAndReleaseAll();
    assertEquals(1, inputBuffer.refCnt());
    assertFalse(handlerCalled.get() && !authenticated);
    return ByteBufUtil.getBytes(output);
  }
}
