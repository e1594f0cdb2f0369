package io.tidelog.tools.faults;

import io.tidelog.common.settings.ConfigurationException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the faults of a service. */
public final class FaultOptions {
  @Option(
      names = "--unavailable",
      arity = "1",
      paramLabel = "true|false",
      description = "Whether every request fails without effect.")
  private @Nullable Boolean unavailable;

  @Option(
      names = "--probability",
      paramLabel = "FAULT=P",
      description =
          "The probability, from 0 to 1, that a request has a fault, such as stall=0.1. Run the command without options for the list of faults.")
  private Map<String, Double> probabilityByName = new LinkedHashMap<>();

  /** Returns the selected faults of the enum to which {@code unavailableFault} belongs. */
  <F extends Enum<F>> Map<F, Double> getProbabilities(F unavailableFault) {
    Map<String, F> faultByName =
        Arrays.stream(unavailableFault.getDeclaringClass().getEnumConstants())
            .collect(Collectors.toMap(FaultOptions::formatName, fault -> fault));
    String expectation =
        "Expected --unavailable true|false, or --probability FAULT=P with P from 0 to 1 and a FAULT of "
            + new TreeSet<>(faultByName.keySet())
            + ".";
    Map<F, Double> probabilities = new LinkedHashMap<>();
    probabilityByName.forEach(
        (name, probability) -> {
          F fault = faultByName.get(normalizeName(name));
          if (fault == null || !(probability >= 0 && probability <= 1)) {
            throw new ConfigurationException(
                "Invalid --probability " + name + "=" + probability + ". " + expectation);
          }
          probabilities.put(fault, probability);
        });
    if (unavailable != null) {
      probabilities.put(unavailableFault, unavailable ? 1.0 : 0.0);
    }
    if (probabilities.isEmpty()) {
      throw new ConfigurationException(expectation);
    }
    return probabilities;
  }

  static void printProbabilities(Map<? extends Enum<?>, Double> probabilities) {
    probabilities.forEach(
        (fault, probability) ->
            System.out.println(
                "Set the probability of " + formatName(fault) + " to " + probability + "."));
  }

  static String formatName(Enum<?> fault) {
    return normalizeName(fault.name());
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
