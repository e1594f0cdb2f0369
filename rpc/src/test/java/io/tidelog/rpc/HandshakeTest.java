package io.tidelog.rpc;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidelog.rpc.Handshake.Role;
import io.tidelog.rpc.Handshake.VersionRange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandshakeTest {
  private final List<String> outcomes = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "2, 2, 2, 3, protocolVersion=2",
    "2, 4, 2, 3, protocolVersion=3",
    "2, 2, 3, 4, RPC versions",
    "3, 3, 1, 2, RPC versions"
  })
  void selectsTheHighestCommonVersion(
      int clientMin, int clientMax, int serverMin, int serverMax, String expected) {
    assertOutcome(
        expected,
        new Handshake(Role.CLIENT, List.of("secret"), new VersionRange(clientMin, clientMax)),
        new Handshake(Role.SERVER, List.of("secret"), new VersionRange(serverMin, serverMax)));
  }

  @ParameterizedTest
  @CsvSource({
    "old, new old, protocolVersion",
    "new old, old, protocolVersion",
    "new old, new, protocolVersion",
    "new, new old, protocolVersion",
    "old, new, cluster.secret",
    "other old, new previous, cluster.secret"
  })
  void needsOneCommonSecret(String clientSecrets, String serverSecrets, String expected) {
    assertOutcome(
        expected,
        new Handshake(Role.CLIENT, List.of(clientSecrets.split(" ", -1))),
        new Handshake(Role.SERVER, List.of(serverSecrets.split(" ", -1))));
  }

  private void assertOutcome(String expected, Handshake clientEnd, Handshake serverEnd) {
    List<EmbeddedChannel> channels = List.of(createChannel(clientEnd), createChannel(serverEnd));
    for (int step = 0; step < 4; step++) {
      var messages = channels.get(step % 2).outboundMessages();
      while (!messages.isEmpty()) {
        channels.get(1 - step % 2).writeInbound(messages.remove());
      }
    }
    assertEquals(2, outcomes.size(), outcomes::toString);
    assertTrue(outcomes.stream().allMatch(text -> text.contains(expected)), outcomes::toString);
  }

  private EmbeddedChannel createChannel(Handshake handshake) {
    return new EmbeddedChannel(
        new FrameDecoder(Handshake.MAX_FRAME_SIZE_BYTES),
        handshake,
        new ChannelInboundHandlerAdapter() {
          @Override
          public void userEventTriggered(ChannelHandlerContext context, Object event) {
            outcomes.add(event.toString());
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            outcomes.add(error.getMessage());
          }
        });
  }
}
