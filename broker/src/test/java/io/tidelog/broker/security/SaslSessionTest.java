package io.tidelog.broker.security;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SaslSessionTest {
  private record AcceptedToken(long expirationTimeMs) implements SaslMechanism {
    @Override
    public byte[] evaluateToken(byte[] token) {
      return token;
    }

    @Override
    public String getAuthenticatedUser() {
      return "service";
    }

    @Override
    public long getExpirationTimeMs() {
      return expirationTimeMs;
    }
  }

  @ParameterizedTest
  @CsvSource({"-20000, true", "3600000, false"})
  void grantsNoTimeToATokenThatIsValidOnlyThroughTheClockSkew(long remainingMs, boolean expected) {
    // The first rounds may take a millisecond, in which a short session would expire too.
    for (int round = 0; round < 20; round++) {
      var token = new AcceptedToken(System.currentTimeMillis() + remainingMs);
      var session =
          new SaslSession(
              new SaslSession.Configuration(List.of(OAuthTokens.MECHANISM), _ -> token, 0),
              (_, _) -> {});
      var handshake = new SaslHandshakeRequestData().setMechanism(OAuthTokens.MECHANISM);
      var _ = session.answerRequest(new SaslHandshakeRequest(handshake, (short) 1));
      var _ = session.evaluateToken(new byte[0]);

      assertEquals(expected, session.isExpired());
    }
  }
}
