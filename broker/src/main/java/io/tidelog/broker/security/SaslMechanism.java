package io.tidelog.broker.security;

import java.security.InvalidKeyException;
import java.util.function.BooleanSupplier;
import javax.security.sasl.SaslException;
import org.jspecify.annotations.Nullable;

/** The server's side of one SASL authentication. Not thread-safe. */
interface SaslMechanism {
  /**
   * Returns the reply to the client's next token. Any exception means that authentication failed.
   */
  byte[] evaluateToken(byte[] token) throws SaslException, InvalidKeyException;

  /** Returns the user's name once the client has proved it. */
  @Nullable String getAuthenticatedUser();

  /**
   * Returns the user that the client has named, if that user exists. Any other name may be a
   * password in the wrong field.
   */
  default @Nullable String getClaimedUser() {
    return null;
  }

  /** Returns the wall time at which the authenticated user's credential expires. */
  default long getExpirationTimeMs() {
    return Long.MAX_VALUE;
  }

  /** Returns a thread-safe check of whether the accepted credential was changed or deleted. */
  default BooleanSupplier createRevocationCheck() {
    return () -> false;
  }
}
