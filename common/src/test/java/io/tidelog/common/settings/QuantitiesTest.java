package io.tidelog.common.settings;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuantitiesTest {
  @ParameterizedTest
  @CsvSource({
    "cache.bytes, 4096, 4096",
    "cache.bytes, 4GiB, 4294967296",
    "cache.bytes, 1.5 gib, 1610612736",
    "read.bytes.per.second, 25MB, 25000000",
    "timeout.ms, 30s, 30000",
    "timeout.ms, 5m, 300000",
    "log.retention.ms, 6MIN, 360000",
    "producer.id.expiration.ms, 30m, 1800000",
    "interval.us, 0.5MS, 500",
    "retention.minutes, 7 days, 10080"
  })
  void convertsToTheUnitOfTheKey(String key, String text, long expected) {
    assertEquals(expected, Quantities.parseQuantity(key, text, 0, Long.MAX_VALUE));
  }

  @ParameterizedTest
  @CsvSource({
    "cache.bytes, 4G",
    "cache.bytes, 30s",
    "cache.bytes, 1.024",
    "cache.bytes, '1,5GB'",
    "cache.bytes, 99999999TiB",
    "timeout.ms, 1500us",
    "retention.minutes, 1s",
    "log.retention.ms, 6M",
    "log.retention.hours, 120m",
    "offsets.retention.minutes, 6 M",
    "log.cleaner.min.compaction.lag.ms, 1M",
    "producer.id.expiration.ms, 1M",
    "rpc.port, 9kB"
  })
  void refusesAmbiguousInexactAndMismatchedValues(String key, String text) {
    assertThrows(
        IllegalArgumentException.class,
        () -> Quantities.parseQuantity(key, text, 0, Long.MAX_VALUE));
  }
}
