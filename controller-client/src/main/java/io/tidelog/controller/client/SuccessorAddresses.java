package io.tidelog.controller.client;

import io.tidelog.common.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Follows a controller that was replaced at a new address, before this process gets the new list.
 * Not thread-safe.
 */
final class SuccessorAddresses {
  private final Map<Integer, List<Address>> listsByIndex = new HashMap<>();
  private List<Address> addresses;

  SuccessorAddresses(List<Address> configuredAddresses) {
    addresses = configuredAddresses;
  }

  List<Address> getAddresses() {
    return addresses;
  }

  /**
   * Adopts a list once a majority of the controllers has reported it, each with the address at
   * which it was reached. A process that knows them by other names therefore keeps its own list.
   */
  void recordList(int index, List<Address> reportedAddresses) {
    listsByIndex.put(index, reportedAddresses);
    if (reportedAddresses.size() == addresses.size()
        && IntStream.range(0, addresses.size())
                .filter(
                    other ->
                        reportedAddresses.equals(listsByIndex.get(other))
                            && reportedAddresses.get(other).equals(addresses.get(other)))
                .count()
            > addresses.size() / 2) {
      addresses = reportedAddresses;
    }
  }
}
