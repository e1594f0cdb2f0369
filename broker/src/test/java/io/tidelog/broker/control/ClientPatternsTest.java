package io.tidelog.broker.control;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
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
}
