package io.tidelog.controller.client;

import io.tidelog.common.Address;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Follows a controller that was replaced at a new address, before this process gets the new list.
 * Not thread-safe.
 */
final class SuccessorAddresses {
  private List<Address> addresses;

  SuccessorAddresses(List<Address> configuredAddresses) {
    addresses = configuredAddresses;
  }

  List<Address> getAddresses() {
    return addresses;
  }

  /**
   * Adopts a controller's list if most of its addresses are the known ones. A process that knows
   * the controllers by other names, or has one address of another cluster, keeps its own list.
   */
  void recordList(List<Address> reportedAddresses) {
    if (reportedAddresses.size() == addresses.size()
        && IntStream.range(0, addresses.size())
                .filter(index -> reportedAddresses.get(index).equals(addresses.get(index)))
                .count()
            > addresses.size() / 2) {
      addresses = reportedAddresses;
    }
  }
}
