package io.tidelog.cli.http;

import com.sun.net.httpserver.HttpExchange;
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

  public void requireReader(HttpExchange exchange) {
    boolean isLocal =
        isLoopbackOnly && LOOPBACK_HOST_HEADER.matcher(getHeader(exchange, "Host")).matches();
    if (!isLocal && !allowsAnonymousReads) {
      requireToken(exchange);
    }
  }

  public void requireToken(HttpExchange exchange) {
    if (!hasToken(exchange, readToken) && !hasToken(exchange, operatorToken)) {
      throw new HttpException(
          401, "Sign in: this needs the token of http.read.token or http.operator.token.");
    }
  }

  public void requireOperator(HttpExchange exchange) {
    if (!hasToken(exchange, operatorToken)) {
      throw new HttpException(401, "This action needs the token of http.operator.token.");
    }
  }

  private static boolean hasToken(HttpExchange exchange, String token) {
    return !token.isEmpty()
        && MessageDigest.isEqual(
            getHeader(exchange, "Authorization").getBytes(StandardCharsets.UTF_8),
            ("Bearer " + token).getBytes(StandardCharsets.UTF_8));
  }

  private static String getHeader(HttpExchange exchange, String name) {
    return Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst(name), "");
  }
}
