package io.tidelog.broker.security;

import java.security.InvalidKeyException;
import java.security.MessageDigest;
import java.util.function.Function;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import org.jspecify.annotations.Nullable;

/**
 * SCRAM (RFC 5802) from Kafka's messages and formatter. Kafka's own server class refuses librdkafka
 * 2.0, and so Debian's kcat, which repeats its own nonce in front of the combined one. That form
 * still contains the server's fresh nonce, so accepting it allows no replay.
 */
final class ScramServer implements SaslMechanism {
  private record Challenge(
      String user,
      ScramCredential credential,
      ClientFirstMessage request,
      ServerFirstMessage reply) {}

  private final ScramFormatter formatter;
  private final Function<String, @Nullable ScramCredential> findCredential;
  private @Nullable Challenge challenge;
  private @Nullable String authenticatedUser;

  ScramServer(
      ScramFormatter formatter, Function<String, @Nullable ScramCredential> findCredential) {
    this.formatter = formatter;
    this.findCredential = findCredential;
  }

  @Override
  public byte[] evaluateToken(byte[] token) throws SaslException, InvalidKeyException {
    if (challenge == null) {
      challenge = createChallenge(new ClientFirstMessage(token));
      return challenge.reply.toBytes();
    }
    return verifyProof(challenge, new ClientFinalMessage(token)).toBytes();
  }

  @Override
  public @Nullable String getAuthenticatedUser() {
    return authenticatedUser;
  }

  private Challenge createChallenge(ClientFirstMessage request) throws SaslException {
    String user = ScramFormatter.username(request.saslName());
    ScramCredential credential = findCredential.apply(user);
    if (credential == null
        || request.extensions().tokenAuthenticated()
        || !(request.authorizationId().isEmpty() || request.authorizationId().equals(user))) {
      throw new SaslException("The user is unknown, or asks for another identity");
    }
    return new Challenge(
        user,
        credential,
        request,
        new ServerFirstMessage(
            request.nonce(),
            formatter.secureRandomString(),
            credential.salt(),
            credential.iterations()));
  }

  private ServerFinalMessage verifyProof(Challenge challenge, ClientFinalMessage answer)
      throws SaslException, InvalidKeyException {
    String nonce = challenge.reply.nonce();
    byte[] storedKey = challenge.credential.storedKey();
    byte[] signature =
        formatter.clientSignature(storedKey, challenge.request, challenge.reply, answer);
    if (!(answer.nonce().equals(nonce) || answer.nonce().equals(challenge.request.nonce() + nonce))
        || !MessageDigest.isEqual(storedKey, formatter.storedKey(signature, answer.proof()))) {
      throw new SaslException("The nonce or the proof is wrong");
    }
    authenticatedUser = challenge.user;
    return new ServerFinalMessage(
        null,
        formatter.serverSignature(
            challenge.credential.serverKey(), challenge.request, challenge.reply, answer));
  }
}
