package io.tidelog.rpc;

/** A call that produced no response. The kind selects the caller's response. */
public final class RpcException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The class of a failure. */
  public enum Kind {
    /** No connection could be established. The request was not sent. */
    UNREACHABLE,
    /** The peer has another secret, TLS configuration or protocol version. It was not sent. */
    HANDSHAKE_FAILED,
    /** The request is too large, or too much is queued for this peer. It was not sent. */
    LIMIT_EXCEEDED,
    /** The connection closed. The outcome is unknown. */
    DISCONNECTED,
    /** No response arrived within the timeout. The outcome is unknown. */
    TIMEOUT,
    /** The handler failed or does not exist, or a message could not be decoded. */
    REMOTE_ERROR
  }

  /** Part of the protocol: every release answers an unknown method with this text. */
  static final String UNKNOWN_METHOD = "this node does not serve the method";

  private final Kind kind;

  public RpcException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }

  /** Returns whether {@code error} tells that the peer's release lacks the called method. */
  public static boolean isUnknownMethod(Throwable error) {
    return error instanceof RpcException rpcError
        && rpcError.kind == Kind.REMOTE_ERROR
        && String.valueOf(error.getMessage()).endsWith(UNKNOWN_METHOD);
  }
}
