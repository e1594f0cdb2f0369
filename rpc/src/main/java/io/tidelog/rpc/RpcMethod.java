package io.tidelog.rpc;

/**
 * A remote procedure. An incompatible change to either type needs a new name. Expected failures
 * belong in the response.
 *
 * <p>ByteBuf components are sent without a copy. The sender gives up one reference to each, whether
 * or not the message is delivered, and the receiver releases the components that it is given.
 */
public record RpcMethod<Q, R>(
    String name, MessageCodec<Q> requestCodec, MessageCodec<R> responseCodec) {
  /** Creates a method whose messages are encoded by {@link RecordCodec}; use Void for none. */
  public RpcMethod(String name, Class<Q> requestType, Class<R> responseType) {
    this(name, MessageCodec.of(requestType), MessageCodec.of(responseType));
  }

  int getId() {
    return name.hashCode();
  }
}
