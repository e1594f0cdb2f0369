package io.tidelog.tools.bench;

import static io.tidelog.cli.config.OptionChecks.checkOption;
import static io.tidelog.cli.config.OptionChecks.checkRange;

import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.tools.bench.traffic.Payload;
import io.tidelog.tools.bench.traffic.RecordSizes;
import io.tidelog.tools.bench.traffic.Shape;
import io.tidelog.tools.bench.traffic.TelemetryRecord;
import io.tidelog.tools.bench.traffic.Traffic;
import io.tidelog.tools.client.TopicLayout;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.CompressionType;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options of a run, as a picocli mixin. A null count selects the shape's default. */
public final class BenchOptions {
  /** The implementation of the producers and consumers. */
  public enum Client {
    JAVA,
    LIBRDKAFKA,
    LIGHT
  }

  private static final int DEFAULT_CONSUMERS_PER_GROUP = 4;
  private static final double DEFAULT_MB_PER_SECOND_PER_BROKER = 5;

  @Option(
      names = "--shape",
      paramLabel = "SHAPE",
      description =
          "fleet, gateway, fanout (900 consumers per broker), trough (2,700) or bulk. Default: fleet")
  Shape shape = Shape.FLEET;

  @Option(
      names = "--rate",
      paramLabel = "MB/S",
      description =
          "The offered rate of record values. Default: 5 per broker, and no limit in a replay")
  @Nullable Double mbPerSecond;

  @Option(
      names = "--record-rate",
      paramLabel = "RECORDS/S",
      description = "The offered rate in records, instead of --rate.")
  @Nullable Double recordsPerSecond;

  @Option(
      names = "--rate-step",
      paramLabel = "SECOND=MB/S",
      description =
          "Changes the rate at a second of the run, counting the warm-up. May be repeated.")
  Map<Integer, Double> mbPerSecondFromSecond = new TreeMap<>();

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "The measured time. Default: ${DEFAULT-VALUE}")
  int durationSeconds = 30;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description = "The time before it. Default: ${DEFAULT-VALUE}")
  int warmupSeconds = 10;

  @Option(
      names = "--client",
      paramLabel = "CLIENT",
      description =
          "java (Kafka's own clients), librdkafka or light (protocol-level, plaintext only). Default: java for fleet and bulk, else light")
  @Nullable Client client;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Over all topics. Default: 333 per broker; 1333 for trough, 16 for bulk")
  @Nullable Integer partitionCount;

  @Option(
      names = "--topics",
      paramLabel = "N",
      description = "Default: one per 26.7 partitions; 1 for bulk")
  @Nullable Integer topicCount;

  @Option(
      names = "--topic-skew",
      paramLabel = "S",
      description =
          "The Zipf exponent of topic popularity; 0 is uniform. Default: ${DEFAULT-VALUE}")
  double topicSkew = 1;

  @Option(
      names = "--topic-config",
      paramLabel = "KEY=VALUE",
      description = "A setting of the created topics. May be repeated.")
  Map<String, String> topicConfigs = new TreeMap<>();

  @Option(
      names = "--topic-prefix",
      paramLabel = "NAME",
      description =
          "Uses or creates the topics NAME-0000 and so on, and keeps them. By default a run creates its own and deletes them.")
  @Nullable String topicPrefix;

  @Option(
      names = "--producers",
      paramLabel = "N",
      description = "Default: 8 per broker for fleet, 1 per broker for bulk, else 1000")
  @Nullable Integer producerCount;

  @Option(
      names = "--idle-producers",
      paramLabel = "N",
      description =
          "Before the run, N more producer ids write one small record to every partition.")
  int idleProducerCount;

  @Option(
      names = "--record-size",
      paramLabel = "BYTES",
      description = "Default: 1024 for fleet and bulk, else 200 to 5000")
  @Nullable Integer recordBytes;

  @Option(
      names = "--payload",
      paramLabel = "PAYLOAD",
      description =
          "What follows the 24-byte header of a value: digits, json or random. Default: digits")
  Payload payload = Payload.DIGITS;

  @Option(
      names = "--brokers",
      paramLabel = "ID",
      split = ",",
      description =
          "Writes and reads only the partitions that these brokers lead at the start. Default: all")
  List<Integer> brokerIds = new ArrayList<>();

  @Option(
      names = "--codec",
      paramLabel = "CODEC",
      description = "none, gzip, snappy, lz4 or zstd. Default: none")
  CompressionType compression = CompressionType.NONE;

  @Option(
      names = "--linger-ms",
      paramLabel = "MS",
      description = "Default: 5 for fleet and bulk, else 0")
  @Nullable Integer lingerMs;

  @Option(
      names = "--groups",
      paramLabel = "N",
      description = "Consumer groups. Default: ${DEFAULT-VALUE}")
  int groupCount = 3;

  @Option(
      names = "--consumers",
      paramLabel = "N",
      description =
          "Consumers in each group. Default: 4; over all processes, 300 for fanout and 900 for trough")
  @Nullable Integer consumersPerGroup;

  @Option(
      names = "--assign",
      description =
          "Stock consumers take fixed partitions instead of joining their group, as light consumers do.")
  boolean manualAssignment;

  @Option(
      names = "--commit-interval-ms",
      paramLabel = "MS",
      description = "Default: ${DEFAULT-VALUE}")
  int commitIntervalMs = 1000;

  @Option(
      names = "--client-config",
      paramLabel = "FILE",
      description =
          "A properties file for Kafka's Java clients, such as security settings or group.protocol.")
  @Nullable Path clientConfigFile;

  @Option(
      names = "--librdkafka",
      paramLabel = "FILE",
      description = "The shared library. Default: ${DEFAULT-VALUE}")
  String librdkafkaFile = "librdkafka.so.1";

  @Option(
      names = "--librdkafka-config",
      paramLabel = "KEY=VALUE",
      description = "A setting of the librdkafka clients. May be repeated.")
  Map<String, String> librdkafkaConfigs = new TreeMap<>();

  @Option(
      names = "--light-fetch-interval-ms",
      paramLabel = "MS",
      description =
          "The shortest time between a light consumer's Fetch requests to one broker, unless it is behind. Above 0, it also doubles the limit of 1 MiB per partition. Default: ${DEFAULT-VALUE}")
  int lightFetchIntervalMs;

  @Option(
      names = "--light-threads",
      paramLabel = "N",
      description = "Event loops of the light clients. Default: half the cores, at most 8")
  int lightThreadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

  @Option(
      names = "--replay-from",
      paramLabel = "TIME",
      description =
          "Produces nothing, and reads the topics of --topic-prefix from an instant such as 2030-01-31T12:00:00Z to their end, or until --duration.")
  @Nullable Instant replayStart;

  @Option(
      names = "--start-time",
      paramLabel = "TIME",
      description =
          "Starts the load at this instant, and fails if the clients are not ready by then. A replay looks up its offsets then. Default: once they are ready")
  @Nullable Instant startTime;

  @Option(
      names = "--run-id",
      paramLabel = "NAME",
      description = "A new name for the run. Processes that share a run give the same one.")
  @Nullable String runId;

  @Option(
      names = "--processes",
      paramLabel = "N",
      description =
          "The generator processes that share the run. Each offers its own --rate, and consumes one Nth of the partitions.")
  int processCount = 1;

  @Option(
      names = "--process-index",
      paramLabel = "I",
      description = "Which of them this is, from 0.")
  int processIndex;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "The limit of each step before and after the load, such as the consumers catching up. Default: ${DEFAULT-VALUE}")
  int timeoutSeconds = 130;

  /** Parses options of {@code tidelog bench}. A later argument overrides an earlier one. */
  public static BenchOptions parseArguments(String... arguments) {
    var options = new BenchOptions();
    new CommandLine(options)
        .setCommandName("tidelog bench")
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setOverwrittenOptionsAllowed(true)
        .parseArgs(arguments);
    return options;
  }

  /** Throws a ConfigurationException that names the first invalid option. */
  public void validateOptions() {
    checkRange("--rate", mbPerSecond, 1e-4, 1e6);
    checkRange("--record-rate", recordsPerSecond, 0.1, 1e9);
    mbPerSecondFromSecond.forEach(
        (second, rate) -> {
          checkRange("--rate-step second", second, 1, 1e7);
          checkRange("--rate-step rate", rate, 1e-4, 1e6);
        });
    checkRange("--duration", durationSeconds, 1, 1e6);
    checkRange("--warmup", warmupSeconds, 0, 1e6);
    checkRange("--partitions", partitionCount, 1, 1e6);
    checkRange("--topics", topicCount, 1, partitionCount == null ? 1e5 : partitionCount);
    checkRange("--topic-skew", topicSkew, 0, 10);
    checkRange("--producers", producerCount, 1, 1e4);
    checkRange("--idle-producers", idleProducerCount, 0, 1e5);
    checkRange("--record-size", recordBytes, TelemetryRecord.MIN_SIZE_BYTES, 1 << 24);
    checkRange("--linger-ms", lingerMs, 0, 10_000);
    checkRange("--groups", groupCount, 0, 1000);
    checkRange("--consumers", consumersPerGroup, 1, 1000);
    checkRange("--commit-interval-ms", commitIntervalMs, 1, 1e7);
    checkRange("--light-threads", lightThreadCount, 1, 256);
    checkRange("--light-fetch-interval-ms", lightFetchIntervalMs, 0, 10_000);
    checkRange("--processes", processCount, 1, 1000);
    checkRange("--process-index", processIndex, 0, processCount - 1);
    checkRange("--timeout", timeoutSeconds, 1, 1e6);
    checkOption(
        mbPerSecond == null || recordsPerSecond == null,
        "Use only one of --rate and --record-rate");
    checkOption(processCount == 1 || runId != null, "--processes needs --run-id");
    checkOption(
        replayStart == null || (topicPrefix != null && groupCount > 0),
        "--replay-from needs --topic-prefix and at least one group");
    checkOption(
        Stream.of(runId, topicPrefix)
            .allMatch(name -> name == null || name.matches("[\\w.-]{1,100}")),
        "--run-id and --topic-prefix take 1 to 100 letters, digits, dots, underscores or hyphens");
  }

  /** Returns the partitions that {@code --brokers} selects. */
  BitSet selectPartitions(TopicLayout layout) {
    var selectedIndexes = new BitSet();
    var unusedIds = new TreeSet<>(brokerIds);
    for (int index = 0; index < layout.getPartitionCount(); index++) {
      int leaderId = layout.getInitialLeaderId(index);
      selectedIndexes.set(index, brokerIds.isEmpty() || brokerIds.contains(leaderId));
      unusedIds.remove(leaderId);
    }
    checkOption(
        unusedIds.isEmpty(), "Invalid --brokers: " + unusedIds + " lead no partition of the run.");
    return selectedIndexes;
  }

  int getConsumersPerGroup(ProcessShare share) {
    return Objects.requireNonNullElse(
        consumersPerGroup,
        shape
            .getConsumerCount()
            .map(share::divideConsumerCount)
            .orElse(DEFAULT_CONSUMERS_PER_GROUP));
  }

  Client getClient() {
    return Objects.requireNonNullElse(
        client, shape.hasGatewayProducers() ? Client.LIGHT : Client.JAVA);
  }

  Traffic createTraffic(TopicLayout layout, int brokerCount) {
    RecordSizes sizes =
        recordBytes == null ? shape.getRecordSizes() : new RecordSizes(recordBytes, recordBytes);
    double defaultRate =
        replayStart == null
            ? DEFAULT_MB_PER_SECOND_PER_BROKER * brokerCount / processCount
            : Double.POSITIVE_INFINITY;
    var rates = new TreeMap<Integer, Double>();
    rates.put(
        0,
        recordsPerSecond == null
            ? 1e6 * Objects.requireNonNullElse(mbPerSecond, defaultRate)
            : recordsPerSecond * sizes.getMeanBytes());
    mbPerSecondFromSecond.forEach((second, rate) -> rates.put(second, 1e6 * rate));
    int producers =
        replayStart != null
            ? 0
            : Objects.requireNonNullElse(
                producerCount, Math.ceilDiv(shape.getProducerCount(brokerCount), processCount));
    return new Traffic(
        new Random().nextInt(),
        layout,
        selectPartitions(layout),
        sizes,
        payload,
        topicSkew,
        rates,
        producers,
        shape.getBatchBytes(),
        Objects.requireNonNullElse(lingerMs, shape.getLingerMs()),
        compression);
  }

  Map<String, Object> loadClientConfig(String bootstrap) {
    var properties = new Properties();
    if (clientConfigFile != null) {
      try (Reader reader = Files.newBufferedReader(clientConfigFile)) {
        properties.load(reader);
      } catch (IOException | IllegalArgumentException e) {
        throw new ConfigurationException(
            "Cannot read --client-config " + clientConfigFile + ": " + e);
      }
    }
    checkOption(
        (getClient() != Client.LIGHT && idleProducerCount == 0)
            || properties.getProperty("security.protocol", "PLAINTEXT").equals("PLAINTEXT"),
        "--client light and --idle-producers need security.protocol=PLAINTEXT");
    var config =
        new HashMap<String, Object>(
            Map.of("bootstrap.servers", bootstrap, "enable.metrics.push", "false"));
    properties.stringPropertyNames().forEach(key -> config.put(key, properties.getProperty(key)));
    return config;
  }
}
