package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.broker.protocol.MalformedRequestException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyCollisionLimitTest {
  @ParameterizedTest
  @ValueSource(strings = {"group-%d", "%d", "telemetry.%05d.raw", "consumer-%x"})
  void acceptsNumberedNames(String format) {
    for (int count : List.of(100, 1500, 5000, 10_000)) {
      assertDoesNotThrow(() -> verifyNames(count, format::formatted), "count=" + count);
    }
  }

  @Test
  void refusesRepeatedNames() {
    assertThrows(MalformedRequestException.class, () -> verifyNames(2000, _ -> "group"));
  }

  @Test
  void refusesDistinctHashCodesThatShareOneSlot() {
    int capacity = 3071;
    assertThrows(
        MalformedRequestException.class,
        () ->
            verifyNames(
                2000,
                index -> {
                  int hashCode = index * capacity;
                  return ""
                      + (char) (hashCode / 961)
                      + (char) (hashCode / 31 % 31)
                      + (char) (hashCode % 31);
                }));
  }

  private static void verifyNames(int count, IntFunction<String> createName) {
    KeyCollisionLimit.verifyRequest(
        new DeleteGroupsRequestData()
            .setGroupsNames(IntStream.range(0, count).mapToObj(createName).toList()));
  }
}
