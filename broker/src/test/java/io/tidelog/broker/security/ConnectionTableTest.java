package io.tidelog.broker.security;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionTableTest {
  private final ConnectionTable<String> table = new ConnectionTable<>();

  @Test
  void evictsOldestUnusedConnectionOfLargestAddress() {
    assertNull(addConnection(1, "other", false));
    assertNull(addConnection(2, "established", true));
    assertNull(addConnection(2, "oldest", false));
    assertNull(addConnection(2, "newer", false));
    assertEquals("oldest", addConnection(2, "newest", false));
    assertEquals(4, table.getConnectionCount());
  }

  @Test
  void evictsEstablishedConnectionsOnlyUntilAddressesAreEqual() {
    List.of("a", "b", "c", "d").forEach(name -> assertNull(addConnection(1, name, true)));
    assertEquals("e", addConnection(1, "e", true));
    assertEquals("d", addConnection(2, "x", true));
    assertEquals("c", addConnection(2, "y", true));
    assertEquals("z", addConnection(2, "z", true));
  }

  private String addConnection(int host, String name, boolean established) {
    InetAddress address = InetAddress.ofLiteral("127.0.0." + host);
    String closed = table.addConnection(address, name, 4, Integer.MAX_VALUE);
    if (established) {
      table.markEstablished(address, name);
    }
    return closed;
  }
}
