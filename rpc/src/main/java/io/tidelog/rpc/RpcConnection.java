package io.tidelog.rpc;

/** The connection on which a request arrived. One instance per connection. Thread-safe. */
public interface RpcConnection {
  /** Runs {@code listener} on the connection's event loop once it has closed. */
  void addCloseListener(Runnable listener);

  /** Returns the IP address of the peer. */
  String getRemoteHost();

  void close();
}
