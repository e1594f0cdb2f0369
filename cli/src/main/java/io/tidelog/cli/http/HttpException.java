package io.tidelog.cli.http;

/** Ends a request with an error status, and with the message as its body. */
public final class HttpException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private final int status;

  public HttpException(int status, String message) {
    super(message);
    this.status = status;
  }

  public int getStatus() {
    return status;
  }
}
