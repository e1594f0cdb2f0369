package io.tidelog.cli.http;

import io.tidelog.cli.config.HttpSettings;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Decides who may read and who may act. A token counts only in the Authorization header, which a
 * browser never adds by itself, so a request that another site forges has no authority.
 */
public final class AccessPolicy {
  /**
   * Any other name could be a site's own, rebound to 127.0.0.1 so that its scripts can read the
   * answer.
   */
  private static final Pattern LOOPBACK_HOST_HEADER =
      Pattern.compile("(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?", Pattern.CASE_INSENSITIVE);

  private final String operatorToken;
  private final String readToken;
  private final boolean allowsAnonymousReads;
  private final boolean isLoopbackOnly;

  public AccessPolicy(Settings settings) {
    operatorToken = settings.getValue(HttpSettings.OPERATOR_TOKEN);
    readToken = settings.getValue(HttpSettings.READ_TOKEN);
    allowsAnonymousReads = settings.getValue(HttpSettings.ALLOW_ANONYMOUS_READS);
    var address = new InetSocketAddress(settings.getValue(NodeSettings.BIND_HOST), 0);
    isLoopbackOnly = !address.isUnresolved() && address.getAddress().isLoopbackAddress();
  }

  public void requireReader(WebRequest request) {
    boolean isLocal =
        isLoopbackOnly && LOOPBACK_HOST_HEADER.matcher(getHeader(request, "Host")).matches();
    if (!isLocal && !allowsAnonymousReads) {
      requireToken(request);
    }
  }

  public void requireToken(WebRequest request) {
    if (!hasToken(request, readToken) && !hasToken(request, operatorToken)) {
      throw new HttpException(
          401,
          isAnonymous(request)
              ? "Sign in: this needs the token of http.read.token or http.operator.token."
              : "The token is wrong: it is neither http.read.token nor http.operator.token.");
    }
  }

  public void requireOperator(WebRequest request) {
    if (!hasToken(request, operatorToken)) {
      String reason =
          hasToken(request, readToken)
              ? "This token can only read. "
              : isAnonymous(request) ? "" : "The token is wrong. ";
      throw new HttpException(
          401,
          operatorToken.isEmpty()
              ? "The console is read-only, because http.operator.token is not set."
              : reason + "This needs the token of http.operator.token.");
    }
  }

  /** Returns whether the request has a token that is neither of the two. */
  public boolean hasWrongToken(WebRequest request) {
    return !isAnonymous(request)
        && !hasToken(request, readToken)
        && !hasToken(request, operatorToken);
  }

  private static boolean isAnonymous(WebRequest request) {
    return getHeader(request, "Authorization").matches("(Bearer)?");
  }

  private static boolean hasToken(WebRequest request, String token) {
    return !token.isEmpty()
        && MessageDigest.isEqual(
            getHeader(request, "Authorization").getBytes(StandardCharsets.UTF_8),
            ("Bearer " + token).getBytes(StandardCharsets.UTF_8));
  }

  private static String getHeader(WebRequest request, String name) {
    return Objects.requireNonNullElse(request.headers().get(name), "");
  }
}
