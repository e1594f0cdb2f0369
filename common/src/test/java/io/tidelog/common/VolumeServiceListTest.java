package io.tidelog.common;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.VolumeServiceList.Member;
import io.tidelog.common.VolumeServiceList.Phase;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VolumeServiceListTest {
  /** Each letter is a host, which is in upper case if its service is removed. */
  @ParameterizedTest
  @CsvSource({
    "'', abc, abc",
    "Abcd, abc, Abcd",
    "Abcd, abcd, Abcd",
    // The removed service was deleted from the settings, or overwritten there.
    "Abcd, bcd, Abcd",
    "Abcd, dbc, Abcd",
    // A service has moved, or has been appended to the settings.
    "Abcd, axcy, Axcy",
    "Abcd, abcde, Abcde",
    // A removed address was added again.
    "Abca, abc, Abca",
    // One service never has two indexes.
    "Abcd, abcdd, AbcdD"
  })
  void combinesTheStoredListWithTheSettings(String stored, String configured, String expected) {
    VolumeServiceList list = VolumeServiceList.readEntry(parseList(stored).createEntry());

    assertEquals(
        expected,
        list.applySettings(parseList(configured)).members().stream()
            .map(VolumeServiceListTest::formatMember)
            .collect(Collectors.joining()));
  }

  private static VolumeServiceList parseList(String hosts) {
    return VolumeServiceList.EMPTY.withMembers(
        hosts.chars().mapToObj(VolumeServiceListTest::parseMember).toList());
  }

  private static Member parseMember(int letter) {
    return new Member(
        new Address(Character.toString(Character.toLowerCase(letter)), 9093),
        "",
        Character.isUpperCase(letter) ? Phase.REMOVED : Phase.ACTIVE);
  }

  private static String formatMember(Member member) {
    char letter = member.address().host().charAt(0);
    return String.valueOf(member.phase() == Phase.REMOVED ? Character.toUpperCase(letter) : letter);
  }
}
