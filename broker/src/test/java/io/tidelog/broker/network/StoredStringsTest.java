package io.tidelog.broker.network;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StoredStringsTest {
  static List<Function<String, ApiMessage>> listRequestFactories() {
    return List.of(
        name -> new TxnOffsetCommitRequestData().setGroupId(name),
        name -> new InitProducerIdRequestData().setTransactionalId(name),
        name -> new JoinGroupRequestData().setProtocolType(name));
  }

  @ParameterizedTest
  @MethodSource("listRequestFactories")
  void refusesInvalidUtf8OnlyIfItCannotBeEncodedAgain(Function<String, ApiMessage> factory) {
    assertDoesNotThrow(() -> verifyRequest("", factory.apply("~".repeat(10_922))));
    assertThrows(
        InvalidRequestException.class, () -> verifyRequest("", factory.apply("~".repeat(10_923))));
  }

  @Test
  void refusesAClientIdWhoseMemberIdCannotBeEncoded() {
    assertDoesNotThrow(() -> verifyRequest("c".repeat(32_730), new JoinGroupRequestData()));
    assertThrows(
        InvalidRequestException.class,
        () -> verifyRequest("c".repeat(32_731), new JoinGroupRequestData()));
  }

  /** Each tilde becomes a byte that is not UTF-8. */
  private static void verifyRequest(String clientId, ApiMessage body) {
    var header = new RequestHeader(ApiKeys.forId(body.apiKey()), (short) 1, clientId, 0);
    byte[] bytes =
        Utils.toArray(
            RequestUtils.serialize(
                header.data(), header.headerVersion(), body, header.apiVersion()));
    var client =
        new ClientState(new InetSocketAddress(InetAddress.getLoopbackAddress(), 1), "PLAINTEXT");
    StoredStrings.verifyRequest(
        RequestCodec.parseRequest(
            new String(bytes, ISO_8859_1).replace('~', (char) 0xff).getBytes(ISO_8859_1),
            client,
            100));
  }
}
