package io.tidelog.controller.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.Address;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SuccessorAddressesTest {
  /** Each letter is the host of one controller. */
  @ParameterizedTest
  @CsvSource({
    "abc, abx, abx",
    "abc, axy, abc",
    "abc, '', abc",
    "a, abc, abc",
    "a, xyz, a",
    "abc, abcde, abcde",
    "abc, abxde, abxde",
    "abc, awxyz, abc",
    "abc, a, abc",
    "abcde, abx, abxde"
  })
  void adoptsAListWithMostKnownAddresses(String known, String reported, String expected) {
    var successors = new SuccessorAddresses(createAddresses(known));
    successors.recordList(createAddresses(reported));
    assertEquals(createAddresses(expected), successors.getAddresses());
  }

  @ParameterizedTest
  @CsvSource({"axy, axy", "xyz, abc", "xbc, xbc"})
  void followsAQuorumThatShrinksAndGrows(String reported, String expected) {
    var successors = new SuccessorAddresses(createAddresses("abc"));
    successors.recordList(createAddresses("a"));
    successors.recordList(createAddresses(reported));
    assertEquals(createAddresses(expected), successors.getAddresses());
  }

  @ParameterizedTest
  @CsvSource({
    "a, '', a",
    "axy, '', axy",
    "xyz, '', abc",
    "a, abc, abc",
    "abc, abx, abx",
    "'', '', abc"
  })
  void selectsTheListOfAllRespondingControllers(String first, String second, String expected) {
    assertEquals(
        createAddresses(expected),
        SuccessorAddresses.selectCurrentAddresses(
            createAddresses("abc"),
            List.of(createAddresses(first), createAddresses(second), List.of())));
  }

  private static List<Address> createAddresses(String hosts) {
    return hosts.chars().mapToObj(host -> new Address(Character.toString(host), 1)).toList();
  }
}
