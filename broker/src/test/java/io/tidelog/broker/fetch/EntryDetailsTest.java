package io.tidelog.broker.fetch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryDetailsTest {
  /** Each response has 100 offsets in 1,000 bytes. */
  @ParameterizedTest
  @CsvSource({"0, 0", "40, 400", "100, 1000", "5000, 1000"})
  void measuresThePartitionsGrowthUpToTheSizeOfTheResponse(long grownCount, long expectedBytes) {
    var details = new EntryDetails();

    assertEquals(0, details.measureGrowthBytes(10_000, 1_000, 100, 0));
    assertEquals(expectedBytes, details.measureGrowthBytes(10_000 + grownCount, 1_000, 100, 0));
    assertEquals(0, details.measureGrowthBytes(10_000 + grownCount, 1_000, 100, 0));
  }

  @Test
  void measuresTheIngestBeyondTheSizeOfTheResponses() {
    var details = new EntryDetails();

    for (int second = 0; second < 30; second++) {
      var _ = details.measureGrowthBytes(5_000L * second, 1_000, 100, second * 1_000_000_000L);
    }

    assertEquals(50_000, details.ingestBytesPerSecond, 1);
  }
}
