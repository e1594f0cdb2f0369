package io.tidelog.common;

/** A host name or IP address, and a TCP port. */
public record Address(String host, int port) {
  /** Parses {@code host:port}. */
  public static Address parseAddress(String text) {
    int separatorIndex = text.lastIndexOf(':');
    String portText = text.substring(separatorIndex + 1).strip();
    if (separatorIndex < 1 || !portText.matches("\\d{1,5}") || Integer.parseInt(portText) > 65535) {
      throw new IllegalArgumentException("expected HOST:PORT with a port of at most 65535");
    }
    return new Address(text.substring(0, separatorIndex).strip(), Integer.parseInt(portText));
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
