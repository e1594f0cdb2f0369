package io.tidelog.tools.faults;

import io.tidelog.cli.config.OptionChecks;
import io.tidelog.tools.client.KafkaConnection;
import io.tidelog.tools.workload.AgedWorkload;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the cluster and the faults of a fault test, as a picocli mixin. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class FaultTestOptions {
  /** A combination of cluster settings and load. */
  enum Profile {
    /** Small WALs and caches, and short maintenance intervals. */
    SMALL,
    /** Also short expiries and small budgets, with the clients of {@link AgedWorkload}. */
    AGED,
    /** As SMALL, with readers, clients that have a home, and {@link ForwardingFaults}. */
    FORWARDING,
    /** Default settings, with a {@link BackgroundLoad}. */
    LOAD,
    /** A lower {@link BackgroundLoad}, single faults, and a {@link ResourceSampler}. */
    SOAK;

    boolean hasBackgroundLoad() {
      return this == LOAD || this == SOAK;
    }
  }

  @Option(
      names = "--profile",
      paramLabel = "PROFILE",
      description =
          "small (small WALs and caches), aged (also reaches every expiry and budget), forwarding (adds homes, readers and late requests), load (default settings, over 20 MB/s into 1,000 partitions) or soak (checks that memory, files and storage level off; give it --duration 3600). Default: small")
  Profile profile = Profile.SMALL;

  @Option(
      names = "--faults",
      paramLabel = "COUNT",
      defaultValue = "50",
      description = "The minimum number of faults (default: ${DEFAULT-VALUE}).")
  int faultCount;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      defaultValue = "0",
      description = "The minimum length of the run.")
  int durationSeconds;

  @Option(
      names = "--types",
      paramLabel = "REGEX",
      defaultValue = "",
      description =
          "Injects only the fault types whose names contain a match, such as 'kill|pause'.")
  Pattern typePattern;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Overrides a setting of the cluster.")
  Map<String, String> overrides = new HashMap<>();

  @Option(
      names = "--controllers",
      paramLabel = "N",
      description = "3 or 5 (default: ${DEFAULT-VALUE}).")
  int controllerCount = 3;

  @Option(
      names = "--volume-services",
      paramLabel = "N",
      description =
          "From 3, WALs are replicated, and a service may also return with an empty, older or damaged disk (default: ${DEFAULT-VALUE}).")
  int volumeServiceCount = 3;

  @Option(
      names = "--long-faults",
      paramLabel = "SECONDS",
      description =
          "Adds to every round one fault that lasts this long, such as 120. Default: none")
  int longFaultSeconds;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description =
          "Runs the nodes with the tidelog script of another checkout or archive. Exclude the faults that it lacks with --types.")
  @Nullable Path launcher;

  @Option(
      names = "--libfaketime",
      paramLabel = "FILE",
      description = "The shared library (default: ${DEFAULT-VALUE}).")
  Path faketimeLibrary = Path.of("/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1");

  @Option(
      names = "--ceph",
      paramLabel = "SCRIPT",
      description =
          "Stores WALs and objects in a private Ceph, which this copy of deploy/ceph/local-cluster starts. The stand-ins' faults then have no effect.")
  @Nullable Path cephScript;

  void validateOptions() {
    OptionChecks.checkOption(
        controllerCount == 3 || controllerCount == 5,
        "Invalid --controllers " + controllerCount + ": expected 3 or 5.");
    OptionChecks.checkRange("--volume-services", volumeServiceCount, 2, 6);
    OptionChecks.checkRange("--long-faults", longFaultSeconds, 0, 600);
    OptionChecks.checkOption(
        longFaultSeconds == 0 || !profile.hasBackgroundLoad(),
        "--long-faults cannot be combined with --profile load or soak, whose producers have default timeouts.");
    OptionChecks.checkOption(
        launcher == null || (Files.isRegularFile(launcher) && Files.isExecutable(launcher)),
        "Invalid --launcher " + launcher + ": expected an executable file.");
    OptionChecks.checkOption(
        Files.exists(faketimeLibrary),
        "Clock faults need " + faketimeLibrary + " (Debian: libfaketime).");
  }

  /** Returns how much longer than in a round of short faults a client may have to retry. */
  Duration getMaxOutage() {
    return (profile == Profile.AGED ? AgedWorkload.RETRY_WINDOW : Duration.ZERO)
        .plusSeconds(longFaultSeconds);
  }

  Map<String, String> loadSettings() throws IOException {
    var settings = new HashMap<String, String>();
    // The checkers choose the broker of each request. Another version may not know this key.
    if (launcher == null) {
      settings.put("kafka.routing.owner.client.ids", KafkaConnection.DEFAULT_CLIENT_ID);
    }
    if (profile != Profile.LOAD) {
      var properties = new Properties();
      try (InputStream input =
          FaultTestOptions.class.getResourceAsStream(
              profile == Profile.SOAK ? "soak-test.properties" : "fault-test.properties")) {
        properties.load(input);
      }
      properties
          .stringPropertyNames()
          .forEach(key -> settings.put(key, properties.getProperty(key)));
    }
    if (profile == Profile.AGED) {
      settings.putAll(AgedWorkload.createSettings(getMaxOutage()));
    }
    if (profile == Profile.FORWARDING) {
      settings.put("kafka.listeners", "HOME://0.0.0.0:" + SandboxCluster.HOME_PORT);
      settings.put("kafka.listener.routing.map", "HOME:home");
      settings.put("kafka.routing.owner.client.ids", KafkaConnection.DEFAULT_CLIENT_ID);
    }
    settings.putAll(overrides);
    return settings;
  }
}
