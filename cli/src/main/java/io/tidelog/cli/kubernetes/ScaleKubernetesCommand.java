package io.tidelog.cli.kubernetes;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.admin.TextFormats;
import io.tidelog.cli.command.TargetOptions;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.metadata.protocol.ReaderQuery;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The Helm chart's autoscaler. */
@Command(
    name = "scale-kubernetes",
    description =
        "Keeps the StatefulSets broker and reader at the sizes that the load needs, until it is stopped.")
public final class ScaleKubernetesCommand implements Runnable {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  @Option(
      names = "--api-server",
      required = true,
      paramLabel = "URL",
      description = "The https URL of the Kubernetes API.")
  private String apiServer = "";

  @Option(
      names = "--service-account",
      paramLabel = "DIRECTORY",
      description = "Has the files token, namespace and ca.crt. Default: those of the pod.")
  private Path accountDirectory = Path.of("/var/run/secrets/kubernetes.io/serviceaccount");

  @Option(
      names = "--brokers",
      paramLabel = "MIN:MAX",
      description = "Scales the brokers within this range.")
  private @Nullable String brokerRange;

  @Option(
      names = "--readers",
      paramLabel = "MIN:MAX",
      description = "Scales the readers within this range.")
  private @Nullable String readerRange;

  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public void run() {
    ScalingPolicy brokers =
        brokerRange == null ? null : ScalingPolicy.parseRange("--brokers", brokerRange);
    ScalingPolicy readers =
        readerRange == null ? null : ScalingPolicy.parseRange("--readers", readerRange);
    if (brokers == null && readers == null) {
      throw new ConfigurationException("Give --brokers, --readers or both.");
    }
    if (!apiServer.matches("https://[\\w.-]+(:\\d{1,5})?/?")) {
      throw new ConfigurationException(
          "Invalid --api-server " + apiServer + ": expected https://HOST[:PORT].");
    }
    try (var kubernetes = new StatefulSetClient(URI.create(apiServer), accountDirectory);
        var admin = new ClusterAdmin(target.loadSettings(), INTERVAL)) {
      while (!Thread.currentThread().isInterrupted()) {
        if (brokers != null) {
          scaleSet(
              kubernetes,
              "broker",
              brokers,
              () -> OptionalInt.of(admin.describeCluster().desiredBrokerCount()));
        }
        if (readers != null) {
          scaleSet(kubernetes, "reader", readers, () -> readDesiredReaderCount(admin));
        }
        Polling.sleepFor(INTERVAL);
      }
    }
  }

  /** Reports a failure, and leaves the repetition to the next interval. */
  static void scaleSet(
      StatefulSetClient kubernetes,
      String name,
      ScalingPolicy policy,
      Supplier<OptionalInt> readDesiredCount) {
    OptionalInt desiredCount = OptionalInt.empty();
    try {
      desiredCount = readDesiredCount.get();
    } catch (OperationException e) {
      printLine(String.valueOf(e.getMessage()));
    }
    try {
      StatefulSetClient.Replicas replicas = kubernetes.readReplicas(name);
      int count =
          policy.selectCount(
              replicas, desiredCount, TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
      if (count != replicas.count()) {
        kubernetes.setReplicaCount(name, replicas, count);
        printLine("Scaled %s from %d to %d pods.".formatted(name, replicas.count(), count));
      }
    } catch (OperationException e) {
      printLine(String.valueOf(e.getMessage()));
    }
  }

  private static OptionalInt readDesiredReaderCount(ClusterAdmin admin) {
    ReaderQuery.Readers readers = admin.runQuery(new ReaderQuery.ListReaders());
    return readers.complete() ? OptionalInt.of(readers.desiredCount()) : OptionalInt.empty();
  }

  private static void printLine(String text) {
    System.err.println(
        TextFormats.formatTime(System.currentTimeMillis())
            + " "
            + TextFormats.escapeControls(text));
  }
}
