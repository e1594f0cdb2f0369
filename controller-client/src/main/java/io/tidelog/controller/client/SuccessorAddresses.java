package io.tidelog.controller.client;

import io.tidelog.common.Address;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Follows a controller that was replaced at a new address, or added by a restore, before this
 * process gets the new list. Not thread-safe.
 */
public final class SuccessorAddresses {
  private List<Address> addresses;

  /** The size of the last adopted list. Later addresses are those of removed controllers. */
  private int controllerCount;

  public SuccessorAddresses(List<Address> configuredAddresses) {
    addresses = configuredAddresses;
    controllerCount = configuredAddresses.size();
  }

  /**
   * Returns the controllers' current addresses. {@code reportedLists} has the response from each
   * configured address, or an empty list without one. A list on which all agree counts if it has
   * their addresses.
   */
  public static List<Address> selectCurrentAddresses(
      List<Address> configuredAddresses, List<List<Address>> reportedLists) {
    List<List<Address>> distinctLists =
        reportedLists.stream().filter(list -> !list.isEmpty()).distinct().toList();
    if (distinctLists.size() == 1
        && IntStream.range(0, reportedLists.size())
            .filter(index -> !reportedLists.get(index).isEmpty())
            .allMatch(
                index ->
                    distinctLists.getFirst().indexOf(configuredAddresses.get(index)) == index)) {
      return distinctLists.getFirst();
    }
    var successors = new SuccessorAddresses(configuredAddresses);
    reportedLists.forEach(successors::recordList);
    return successors.getAddresses();
  }

  /** Returns the address for each node id. The list never becomes shorter. */
  public List<Address> getAddresses() {
    return addresses;
  }

  /**
   * Adopts a controller's list if it has the known address for most node ids that both lists have.
   * A process that knows the controllers by other names, or has one address of another cluster,
   * keeps its own list.
   */
  public void recordList(List<Address> reportedAddresses) {
    if (matchesMostAddresses(reportedAddresses, addresses.size())
        || matchesMostAddresses(reportedAddresses, controllerCount)) {
      adoptList(reportedAddresses);
    }
  }

  /**
   * Adopts the list of this cluster's leader, whatever its node id has become, unless this process
   * knows the leader by another name.
   */
  public void recordLeaderList(Address leaderAddress, List<Address> reportedAddresses) {
    if (reportedAddresses.contains(leaderAddress)) {
      adoptList(reportedAddresses);
    }
  }

  /** Returns the last adopted list, without the removed controllers. */
  public List<Address> getCurrentAddresses() {
    return addresses.subList(0, controllerCount);
  }

  private void adoptList(List<Address> reportedAddresses) {
    controllerCount = reportedAddresses.size();
    addresses =
        Stream.concat(reportedAddresses.stream(), addresses.stream().skip(controllerCount))
            .toList();
  }

  private boolean matchesMostAddresses(List<Address> reportedAddresses, int knownCount) {
    int commonCount = Math.min(reportedAddresses.size(), knownCount);
    return IntStream.range(0, commonCount)
            .filter(index -> reportedAddresses.get(index).equals(addresses.get(index)))
            .count()
        > commonCount / 2;
  }
}
