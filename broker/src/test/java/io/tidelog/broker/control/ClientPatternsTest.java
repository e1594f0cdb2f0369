package io.tidelog.broker.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.InvalidRegularExpression;
import org.junit.jupiter.api.Test;

class ClientPatternsTest {
  @Test
  void compilesOrdinaryRepetitions() {
    assertTrue(
        ClientPatterns.compilePattern("job-[0-9a-f]{8}-\\d{1,4}").matches("job-0123abcd-12"));
  }

  @Test
  void refusesMalformedAndOversizedPatterns() {
    for (String pattern : List.of("(", "((a{1000}){1,1000}){1000,}", "a".repeat(5000))) {
      assertThrows(InvalidRegularExpression.class, () -> ClientPatterns.compilePattern(pattern));
    }
  }

  @Test
  void refusesCaseFoldingOfNonAsciiCharacters() {
    for (String pattern : List.of("(?i)\u1c80", "(?si:\\x{1c80})", "(?i)[a-\u1d00]")) {
      assertThrows(InvalidRegularExpression.class, () -> ClientPatterns.compilePattern(pattern));
    }
  }

  @Test
  void foldsAsciiPatternsAgainstEveryCharacter() {
    assertTimeoutPreemptively(
        Duration.ofSeconds(60),
        () -> {
          var pattern = ClientPatterns.compilePattern("(?i)b[^a-z]\\W?");
          assertEquals(
              "Bb",
              IntStream.range(0, 0xd000)
                  .mapToObj(Character::toString)
                  .filter(text -> pattern.matches(text + "\u1c80"))
                  .collect(Collectors.joining()));
        });
  }

  @Test
  void refusesLongNameForLargePattern() {
    var matcher = ClientPatterns.createMatcher("(a?){1000}");
    assertTrue(matcher.test("aaa"));
    assertThrows(InvalidRegularExpression.class, () -> matcher.test("a".repeat(30_000)));
  }

  @Test
  void refusesOnlyLargeSubscriptionToManyTopics() {
    List<String> names = Collections.nCopies(100_000, "vehicle-telemetry-topic");
    ClientPatterns.verifySubscription("vehicle-(telemetry|events)-.*", names);
    assertThrows(
        InvalidRegularExpression.class,
        () -> ClientPatterns.verifySubscription("(.?){1000}", names));
  }
}
