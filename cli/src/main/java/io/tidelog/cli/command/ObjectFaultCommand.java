package io.tidelog.cli.command;

import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.emulator.object.ObjectFault;
import io.tidelog.emulator.object.ObjectServiceAdmin;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Injects faults into the object service. */
@Command(
    name = "object-service",
    description = "Makes S3 requests fail, until the fault is cleared or the service restarts.")
public final class ObjectFaultCommand implements Runnable {
  @Option(
      names = "--unavailable",
      arity = "1",
      paramLabel = "true|false",
      description = "Whether every request gets 503 ServiceUnavailable.")
  private @Nullable Boolean unavailable;

  @Option(
      names = "--probability",
      paramLabel = "FAULT=SHARE",
      description =
          "The share of requests, from 0 to 1, that have a fault, such as throttle=0.1. The faults are those of docs/cloud-services.md.")
  private Map<ObjectFault, Double> probabilityByFault = new LinkedHashMap<>();

  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public void run() {
    if (unavailable != null) {
      probabilityByFault.put(ObjectFault.UNAVAILABLE, unavailable ? 1.0 : 0.0);
    }
    if (probabilityByFault.isEmpty()
        || !probabilityByFault.values().stream().allMatch(share -> share >= 0 && share <= 1)) {
      throw new ConfigurationException(
          "Expected --unavailable true|false, or --probability FAULT=SHARE with a share from 0 to 1 and a fault of "
              + Arrays.toString(ObjectFault.values())
              + ".");
    }
    try (var admin = new ObjectServiceAdmin(target.loadSettings())) {
      probabilityByFault.forEach(admin::setFaultProbability);
    }
    probabilityByFault.forEach(
        (fault, share) ->
            System.out.printf(Locale.ROOT, "%s: %.4g%% of requests%n", fault, 100 * share));
  }
}
