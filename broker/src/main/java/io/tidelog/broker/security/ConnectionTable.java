package io.tidelog.broker.security;

import java.net.InetAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Enforces the connection limits. At the broker's limit, a new connection replaces one of the
 * address that has the most, so that no address can exclude another. Thread-safe.
 */
final class ConnectionTable<C> {
  /** The connections of one address, each set in the order of insertion. */
  private static final class AddressConnections<C> {
    final InetAddress address;
    final long sequence;
    final SequencedSet<C> unused = new LinkedHashSet<>();
    final SequencedSet<C> established = new LinkedHashSet<>();

    AddressConnections(InetAddress address, long sequence) {
      this.address = address;
      this.sequence = sequence;
    }

    int getCount() {
      return unused.size() + established.size();
    }
  }

  private final Map<InetAddress, AddressConnections<C>> connectionsByAddress = new HashMap<>();
  private final NavigableSet<AddressConnections<C>> addressesByCount =
      new TreeSet<>(
          Comparator.<AddressConnections<C>>comparingInt(AddressConnections::getCount)
              .thenComparingLong(connections -> connections.sequence));
  private long nextSequence;
  private int connectionCount;

  /** Returns the connection that must be closed, which may be the new one, or null. */
  synchronized @Nullable C addConnection(
      InetAddress address, C connection, int maxCount, int maxCountPerAddress) {
    AddressConnections<C> own = connectionsByAddress.get(address);
    int ownCount = own == null ? 0 : own.getCount();
    if (ownCount >= maxCountPerAddress) {
      return connection;
    }
    C evicted = null;
    if (connectionCount >= maxCount) {
      AddressConnections<C> largest = addressesByCount.getLast();
      if (largest.unused.isEmpty() && largest.getCount() <= ownCount + 1) {
        return connection;
      }
      evicted =
          largest.unused.isEmpty() ? largest.established.getLast() : largest.unused.getFirst();
      removeConnection(largest.address, evicted);
    }
    updateAddress(address, connections -> connections.unused.add(connection));
    return evicted;
  }

  /**
   * Records that the connection has authenticated, or has sent data where it need not authenticate.
   */
  synchronized void markEstablished(InetAddress address, C connection) {
    AddressConnections<C> connections = connectionsByAddress.get(address);
    if (connections != null && connections.unused.remove(connection)) {
      connections.established.add(connection);
    }
  }

  synchronized void removeConnection(InetAddress address, C connection) {
    updateAddress(
        address,
        connections -> {
          connections.unused.remove(connection);
          connections.established.remove(connection);
        });
  }

  synchronized int getConnectionCount() {
    return connectionCount;
  }

  private void updateAddress(InetAddress address, Consumer<AddressConnections<C>> update) {
    AddressConnections<C> connections =
        connectionsByAddress.computeIfAbsent(
            address, _ -> new AddressConnections<>(address, nextSequence++));
    addressesByCount.remove(connections);
    connectionCount -= connections.getCount();
    update.accept(connections);
    connectionCount += connections.getCount();
    if (connections.getCount() == 0) {
      connectionsByAddress.remove(address);
    } else {
      addressesByCount.add(connections);
    }
  }
}
