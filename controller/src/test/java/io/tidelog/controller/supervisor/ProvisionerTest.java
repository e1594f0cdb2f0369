package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class ProvisionerTest {
  @Test
  void passesCountToProvisionerCommandAndReportsItsFailure() {
    Provisioner provisioner =
        Provisioner.fromSettings(new Settings(Map.of("autoscale.provisioner.command", "test,7,=")));

    provisioner.resizeFleet(7).join();
    var error = assertThrows(CompletionException.class, () -> provisioner.resizeFleet(8).join());
    assertEquals("test failed with exitCode=1", error.getCause().getMessage());
  }

  @Test
  void refusesMinimumAboveMaximum() {
    assertThrows(
        ConfigurationException.class,
        () -> Provisioner.fromSettings(new Settings(Map.of("autoscale.max.brokers", "2"))));
  }
}
