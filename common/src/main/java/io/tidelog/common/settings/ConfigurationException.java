package io.tidelog.common.settings;

/** An error that the operator can correct, such as an invalid setting or a port in use. */
public final class ConfigurationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ConfigurationException(String message) {
    super(message);
  }
}
