package io.tidelog.broker.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import java.util.function.UnaryOperator;
import javax.security.sasl.SaslException;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScramServerTest {
  private static final String CLIENT_NONCE = "client-nonce";
  private static final ScramFormatter FORMATTER =
      Credentials.createFormatter(ScramMechanism.SCRAM_SHA_256);
  private static final ScramCredential CREDENTIAL =
      FORMATTER.generateCredential("password", Credentials.MIN_ITERATIONS);
  private static final ClientFirstMessage REQUEST =
      new ClientFirstMessage("alice", CLIENT_NONCE, Map.of());

  private final ScramServer server = createServer();

  @ParameterizedTest
  @ValueSource(strings = {"", CLIENT_NONCE})
  void acceptsTheCombinedNonceAlsoWithThePrefixOfLibrdkafka(String prefix) throws Exception {
    byte[] answer = answerChallenge(server, "password", nonce -> prefix + nonce);
    assertNull(server.getAuthenticatedUser());
    assertTrue(new String(server.evaluateToken(answer), UTF_8).startsWith("v="));
    assertEquals("alice", server.getAuthenticatedUser());
  }

  @Test
  void refusesWrongPassword() throws Exception {
    assertRefused(answerChallenge(server, "guess", nonce -> nonce));
  }

  @Test
  void refusesValidProofOverAnotherNonce() throws Exception {
    assertRefused(answerChallenge(server, "password", _ -> CLIENT_NONCE));
  }

  @Test
  void refusesTheAnswerToAnEarlierChallenge() throws Exception {
    byte[] recorded = answerChallenge(createServer(), "password", nonce -> nonce);
    var _ = server.evaluateToken(REQUEST.toBytes());
    assertRefused(recorded);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n,,n=bob,r=nonce",
        "n,a=admin,n=alice,r=nonce",
        "n,,n=alice,r=nonce,tokenauth=true",
        "",
        "\0alice\0password"
      })
  void refusesFirstMessage(String message) {
    assertRefused(message.getBytes(UTF_8));
  }

  private void assertRefused(byte[] token) {
    assertThrows(SaslException.class, () -> server.evaluateToken(token));
    assertNull(server.getAuthenticatedUser());
  }

  private static ScramServer createServer() {
    return new ScramServer(FORMATTER, Map.of("alice", CREDENTIAL)::get);
  }

  private static byte[] answerChallenge(
      ScramServer server, String password, UnaryOperator<String> chooseNonce) throws Exception {
    var challenge = new ServerFirstMessage(server.evaluateToken(REQUEST.toBytes()));
    var answer =
        new ClientFinalMessage("n,,".getBytes(UTF_8), chooseNonce.apply(challenge.nonce()));
    answer.proof(
        FORMATTER.clientProof(
            FORMATTER.saltedPassword(password, challenge.salt(), challenge.iterations()),
            REQUEST,
            challenge,
            answer));
    return answer.toBytes();
  }
}
