package io.tidelog.broker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import io.tidelog.history.context.HistorySettings;
import io.tidelog.log.LogSettings;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BrokerMemoryTest {
  @ParameterizedTest
  @CsvSource({"1536, 143", "6144, 1024", "30720, 5120"})
  void keepsHeapAndDirectMemoryWithinTheBudget(long budgetMib, long expectedHotCacheMib) {
    var memory = new BrokerMemory(new Settings(Map.of("memory.bytes", budgetMib + "MiB")));

    long hotCacheBytes = memory.getScaledSettings().getValue(LogSettings.HOT_CACHE_BYTES);
    assertEquals(expectedHotCacheMib, hotCacheBytes >> 20);
    assertTrue(memory.getHeapBytes() + memory.getDirectBytes() < budgetMib << 20);
    assertTrue(memory.getDirectBytes() > 2 * hotCacheBytes);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "node.id",
        "cache.hot.bytes",
        "cache.cold.bytes",
        "history.object.bytes",
        "kafka.request.memory.bytes",
        "kafka.response.memory.bytes"
      })
  void hasDirectMemoryForAllBudgetsAtOnce(String raisedKey) {
    for (long budgetMib = 1536; budgetMib <= 65_536; budgetMib += 256) {
      var memory =
          new BrokerMemory(
              new Settings(Map.of("memory.bytes", budgetMib + "MiB", raisedKey, "1073741824")));

      BrokerMemory.checkDirectMemory(memory.getScaledSettings(), memory.getDirectBytes());
      BrokerMemory.checkDirectMemory(memory.getReaderSettings(), memory.getDirectBytes());
    }
  }

  @Test
  void refusesADirectMemoryLimitBelowTheSumOfTheBudgets() {
    Settings scaled =
        new BrokerMemory(new Settings(Map.of("memory.bytes", "6GiB"))).getScaledSettings();

    var error =
        assertThrows(
            ConfigurationException.class, () -> BrokerMemory.checkDirectMemory(scaled, 3L << 30));
    assertTrue(error.getMessage().contains("MaxDirectMemorySize"), error.getMessage());
  }

  @Test
  void keepsAConfiguredCacheSize() {
    var memory =
        new BrokerMemory(new Settings(Map.of("memory.bytes", "2GiB", "cache.hot.bytes", "8GiB")));

    assertEquals(8L << 30, memory.getScaledSettings().getValue(LogSettings.HOT_CACHE_BYTES));
    assertTrue(memory.getDirectBytes() > 8L << 30);
  }

  @ParameterizedTest
  @CsvSource({"memory.bytes, 100GiB, 128", "history.cleaner.map.bytes, 2GiB, 512"})
  void fitsTheKeyMapInASmallerHeap(String key, String value, long expectedMib) {
    var settings = new Settings(Map.of(key, value)).withDefault(BrokerMemory.MEMORY_BYTES, "6GiB");

    Settings scaled = new BrokerMemory(settings).getScaledSettings(2L << 30);

    assertEquals(expectedMib << 20, scaled.getValue(HistorySettings.CLEANER_MAP_BYTES));
  }

  @Test
  void refusesABudgetBelowTheMinimum() {
    var settings = new Settings(Map.of("memory.bytes", "1GiB"));

    var error = assertThrows(ConfigurationException.class, () -> new BrokerMemory(settings));
    assertTrue(error.getMessage().contains("memory.bytes"), error.getMessage());
  }
}
