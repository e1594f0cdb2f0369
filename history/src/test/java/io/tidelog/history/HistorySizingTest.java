package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Holds the default settings to the request and byte budgets, for one broker's share of the fleet.
 */
class HistorySizingTest {
  @ParameterizedTest
  @CsvSource({"120, 3000000000, false", "30, 1000000000, true"})
  void staysWithinTheBudgets(String fleetSize, String bytesPerSecond, String zipf) {
    HistorySizing.Figures figures =
        new HistorySizing(
                Map.of(
                    "fleet.brokers",
                    fleetSize,
                    "fleet.bytes.per.second",
                    bytesPerSecond,
                    "zipf",
                    zipf,
                    "duration.ms",
                    "2h",
                    "history.index.fold.extent.count",
                    "800",
                    "history.index.page.extent.count",
                    "32"))
            .runSimulation();
    assertTrue(figures.writesPerGb() <= 13.5, figures.toString());
    assertTrue(figures.writtenPerIngestedByte() <= 1.25, figures.toString());
    assertTrue(figures.storedPerLiveByte() <= 1.1, figures.toString());
    assertTrue(figures.rootBytesPerPartitionAndHour() > 0, figures.toString());
    assertEquals(2, figures.maxSeekIndexReadCount());
  }
}
