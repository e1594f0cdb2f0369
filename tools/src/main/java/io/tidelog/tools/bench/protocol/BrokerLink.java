package io.tidelog.tools.bench.protocol;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.channel.EventLoop;
import io.tidelog.common.Address;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection to one broker id, which it reopens on demand. Confined to its event loop.
 */
final class BrokerLink {
  private final EventLoop loop;
  private final LeaderCache directory;
  private final int brokerId;
  private @Nullable BrokerConnection connection;

  BrokerLink(EventLoop loop, LeaderCache directory, int brokerId) {
    this.loop = loop;
    this.directory = directory;
    this.brokerId = brokerId;
  }

  /** Returns null if the broker is no longer in the cluster. */
  @CanIgnoreReturnValue
  @Nullable BrokerConnection openConnection() {
    if (connection == null || connection.isClosed()) {
      Address address = directory.getAddress(brokerId);
      connection =
          address == null
              ? null
              : new BrokerConnection(
                  loop, address, LeaderCache.REQUEST_TIMEOUT, this::onSlowRequest);
    }
    return connection;
  }

  /** Calls {@code handler} in a later task, with null if the request failed. */
  <R extends ApiMessage> void sendRequest(
      ApiMessage request, Class<R> responseType, BrokerConnection.ResponseHandler<R> handler) {
    BrokerConnection openConnection = openConnection();
    if (openConnection == null) {
      loop.execute(() -> handler.onResponse(null));
    } else {
      openConnection.sendRequest(request, responseType, handler);
    }
  }

  /** Abandons a broker that has left the metadata, as librdkafka does. */
  private void onSlowRequest(Address address) {
    directory.requestRefresh();
    if (connection != null && !address.equals(directory.getAddress(brokerId))) {
      connection.close();
    }
  }
}
