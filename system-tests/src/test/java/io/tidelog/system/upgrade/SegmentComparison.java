package io.tidelog.system.upgrade;

import static io.tidelog.system.KafkaClients.getResult;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.Address;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/**
 * Compares a linked cluster with the segment files of its Apache Kafka source, as Kafka's own
 * DumpLogSegments prints them. The source's producers must have stopped.
 *
 * <p>Equal offsets and checksums prove that a batch is the same. In a compacted topic, either
 * cluster may have rewritten a batch, whose common records are then compared by their timestamps
 * and sizes. A read_committed consumer of each cluster must also get the same records, or in a
 * compacted topic the same last record of each key.
 */
public final class SegmentComparison {
  /** How much has been compared. */
  public record Summary(
      int partitionCount,
      long identicalBatchCount,
      long rewrittenBatchCount,
      long committedRecordCount,
      long abortMarkerCount,
      long emptyMarkerCount,
      long gapCount) {}

  /** A batch that has records, each as its timestamp and sizes. */
  private record Batch(long lastOffset, long checksum, Map<Long, String> recordsByOffset) {}

  private static final Pattern FILE_LINE = Pattern.compile("Dumping .*/(.+)-(\\d+)/\\d+\\.log");
  private static final Pattern BATCH_LINE =
      Pattern.compile(
          "baseOffset: (\\d+) lastOffset: (\\d+) count: (\\d+) .* isControl: (\\w+) .* crc: (\\d+) isvalid: true");
  private static final Pattern RECORD_LINE =
      Pattern.compile(
          "\\| offset: (\\d+) \\w+Time: (-?\\d+) keySize: (-?\\d+) valueSize: (-?\\d+) .*");
  private static final int FILES_PER_DUMP = 500;
  private static final int CONCURRENT_READ_COUNT = 64;
  private static final int FETCH_VERSION = 12;

  private final String sourceBootstrap;
  private final String copyBootstrap;
  private final Map<TopicPartition, NavigableMap<Long, Batch>> dumpsByPartition = new HashMap<>();
  private long identicalBatchCount;
  private long rewrittenBatchCount;
  private long committedRecordCount;
  private long abortMarkerCount;
  private long emptyMarkerCount;
  private long gapCount;

  private SegmentComparison(String sourceBootstrap, String copyBootstrap) {
    this.sourceBootstrap = sourceBootstrap;
    this.copyBootstrap = copyBootstrap;
  }

  /** The arguments are those of {@link #compareClusters}, with one or more directories. */
  public static void main(String[] arguments) throws IOException {
    List<Path> directories = Arrays.stream(arguments).skip(2).map(Path::of).toList();
    System.out.println(compareClusters(arguments[0], arguments[1], directories));
  }

  /**
   * Compares every topic of the source up to the source's end, and throws at the first difference.
   *
   * @param logDirectories those of the source's brokers. A partition is read from the first one
   *     that has it, so its replicas must be in sync
   */
  public static Summary compareClusters(
      String sourceBootstrap, String copyBootstrap, List<Path> logDirectories) throws IOException {
    var comparison = new SegmentComparison(sourceBootstrap, copyBootstrap);
    try (Admin source = Admin.create(Map.of("bootstrap.servers", sourceBootstrap));
        Admin copy = Admin.create(Map.of("bootstrap.servers", copyBootstrap))) {
      return comparison.compareTopics(source, copy, logDirectories);
    }
  }

  private Summary compareTopics(Admin source, Admin copy, List<Path> logDirectories)
      throws IOException {
    Set<String> names = getResult(source.listTopics().names());
    Map<TopicPartition, Node> owners = new HashMap<>();
    getResult(copy.describeTopics(names).allTopicNames())
        .forEach(
            (name, topic) ->
                topic
                    .partitions()
                    .forEach(
                        info ->
                            owners.put(new TopicPartition(name, info.partition()), info.leader())));
    Set<String> compactedNames = new HashSet<>();
    getResult(
            source
                .describeConfigs(
                    names.stream()
                        .map(name -> new ConfigResource(ConfigResource.Type.TOPIC, name))
                        .toList())
                .all())
        .forEach(
            (topic, config) -> {
              if (config.get("cleanup.policy").value().contains("compact")) {
                compactedNames.add(topic.name());
              }
            });
    dumpSegments(owners.keySet(), logDirectories);
    Map<TopicPartition, Long> starts =
        listOffsets(
            source, owners.keySet(), OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED);
    Map<TopicPartition, Long> ends =
        listOffsets(source, owners.keySet(), OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
    Map<TopicPartition, Long> stableEnds =
        listOffsets(source, owners.keySet(), OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
    // Each partition's read waits for the object store.
    try (var executor = Executors.newFixedThreadPool(CONCURRENT_READ_COUNT)) {
      Map<TopicPartition, Future<NavigableMap<Long, Batch>>> copies = new HashMap<>();
      owners.forEach(
          (partition, owner) ->
              copies.put(
                  partition,
                  executor.submit(
                      () -> {
                        try (var client = new WireClient(new Address(owner.host(), owner.port()))) {
                          return fetchBatches(
                              client, partition, starts.get(partition), ends.get(partition));
                        }
                      })));
      copies.forEach(
          (partition, batches) ->
              compareBatches(
                  partition,
                  starts.get(partition),
                  getResult(batches),
                  compactedNames.contains(partition.topic())));
    }
    var expected = readCommitted(sourceBootstrap, starts, stableEnds, compactedNames);
    var actual = readCommitted(copyBootstrap, starts, stableEnds, compactedNames);
    for (TopicPartition partition : owners.keySet()) {
      assertEquals(
          expected.get(partition), actual.get(partition), "The committed records of " + partition);
      committedRecordCount += expected.get(partition).size();
    }
    return new Summary(
        owners.size(),
        identicalBatchCount,
        rewrittenBatchCount,
        committedRecordCount,
        abortMarkerCount,
        emptyMarkerCount,
        gapCount);
  }

  private static Map<TopicPartition, Long> listOffsets(
      Admin admin, Set<TopicPartition> partitions, OffsetSpec spec, IsolationLevel level) {
    var specs = partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> spec));
    return getResult(admin.listOffsets(specs, new ListOffsetsOptions(level)).all())
        .entrySet()
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().offset()));
  }

  private void dumpSegments(Set<TopicPartition> partitions, List<Path> logDirectories)
      throws IOException {
    List<String> files = new ArrayList<>();
    for (TopicPartition partition : partitions) {
      dumpsByPartition.put(partition, new TreeMap<>());
      Path directory =
          logDirectories.stream()
              .map(root -> root.resolve(partition.toString()))
              .filter(Files::isDirectory)
              .findFirst()
              .orElseThrow();
      try (Stream<Path> paths = Files.list(directory)) {
        paths
            .map(Path::toString)
            .filter(name -> name.endsWith(".log"))
            .sorted()
            .forEach(files::add);
      }
    }
    for (int index = 0; index < files.size(); index += FILES_PER_DUMP) {
      String names =
          String.join(",", files.subList(index, Math.min(files.size(), index + FILES_PER_DUMP)));
      Process dump =
          new ProcessBuilder(
                  KafkaClients.buildJavaCommand(
                      "",
                      "org.apache.kafka.tools.DumpLogSegments",
                      List.of("--deep-iteration", "--files", names)))
              .redirectErrorStream(true)
              .start();
      try (BufferedReader output = dump.inputReader(UTF_8)) {
        parseDump(output);
      }
      assertEquals(0, dump.onExit().join().exitValue(), "The exit code of DumpLogSegments");
    }
  }

  private void parseDump(BufferedReader output) throws IOException {
    NavigableMap<Long, Batch> batches = new TreeMap<>();
    long endOffset = -1;
    for (String line; (line = output.readLine()) != null; ) {
      Matcher matcher = RECORD_LINE.matcher(line);
      if (matcher.matches()) {
        batches
            .lastEntry()
            .getValue()
            .recordsByOffset()
            .put(
                Long.valueOf(matcher.group(1)),
                matcher.group(2) + "/" + matcher.group(3) + "/" + matcher.group(4));
        abortMarkerCount += line.contains("endTxnMarker: ABORT") ? 1 : 0;
      } else if (matcher.usePattern(BATCH_LINE).matches()) {
        long baseOffset = Long.parseLong(matcher.group(1));
        gapCount += endOffset >= 0 && endOffset < baseOffset ? 1 : 0;
        endOffset = Long.parseLong(matcher.group(2)) + 1;
        if (matcher.group(3).equals("0")) {
          emptyMarkerCount += Boolean.parseBoolean(matcher.group(4)) ? 1 : 0;
        } else {
          batches.put(
              baseOffset,
              new Batch(endOffset - 1, Long.parseLong(matcher.group(5)), new HashMap<>()));
        }
      } else if (matcher.usePattern(FILE_LINE).matches()) {
        batches =
            dumpsByPartition.get(
                new TopicPartition(matcher.group(1), Integer.parseInt(matcher.group(2))));
        endOffset = batches.isEmpty() ? -1 : endOffset;
      } else {
        assertFalse(line.startsWith("baseOffset") || line.startsWith("|"), line);
      }
    }
  }

  private static NavigableMap<Long, Batch> fetchBatches(
      WireClient client, TopicPartition partition, long startOffset, long endOffset) {
    NavigableMap<Long, Batch> batches = new TreeMap<>();
    long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    for (long offset = startOffset; offset < endOffset; ) {
      assertTrue(
          System.nanoTime() - deadlineNs < 0, "The copy of " + partition + " ends at " + offset);
      for (RecordBatch batch : fetchRecords(client, partition, offset).batches()) {
        batch.ensureValid();
        Map<Long, String> records = new HashMap<>();
        for (Record record : batch) {
          records.put(
              record.offset(),
              record.timestamp() + "/" + record.keySize() + "/" + record.valueSize());
        }
        if (!records.isEmpty() && batch.baseOffset() < endOffset) {
          batches.put(batch.baseOffset(), new Batch(batch.lastOffset(), batch.checksum(), records));
        }
        offset = batch.nextOffset();
      }
    }
    return batches;
  }

  static Records fetchRecords(WireClient client, TopicPartition partition, long offset) {
    var position =
        new FetchRequestData.FetchPartition()
            .setPartition(partition.partition())
            .setFetchOffset(offset)
            .setPartitionMaxBytes(1 << 20);
    var request = new FetchRequestData().setMaxWaitMs(1000).setMinBytes(1);
    request
        .topics()
        .add(
            new FetchRequestData.FetchTopic()
                .setTopic(partition.topic())
                .setPartitions(List.of(position)));
    FetchResponseData response = client.callBroker(request, FETCH_VERSION);
    var data = response.responses().getFirst().partitions().getFirst();
    assertEquals(Errors.NONE, Errors.forCode(data.errorCode()), partition.toString());
    return FetchResponse.recordsOrFail(data);
  }

  private void compareBatches(
      TopicPartition partition,
      long startOffset,
      NavigableMap<Long, Batch> copy,
      boolean compacted) {
    NavigableMap<Long, Batch> dump = dumpsByPartition.remove(partition);
    dump.values().removeIf(batch -> batch.lastOffset() < startOffset);
    if (!compacted) {
      assertEquals(dump.keySet(), copy.keySet(), "The batches of " + partition);
    }
    dump.forEach(
        (baseOffset, expected) -> {
          Batch actual = copy.get(baseOffset);
          if (expected.equals(actual)) {
            identicalBatchCount++;
            return;
          }
          String name = "The batch at offset " + baseOffset + " of " + partition;
          assertTrue(compacted, () -> name + " is " + actual + ", expected " + expected);
          rewrittenBatchCount++;
          if (actual != null) {
            assertEquals(expected.lastOffset(), actual.lastOffset(), name);
            actual
                .recordsByOffset()
                .forEach(
                    (offset, record) ->
                        assertEquals(
                            expected.recordsByOffset().getOrDefault(offset, record), record, name));
          }
        });
  }

  /** Returns a hash of each record, by its offset or, in a compacted topic, by its key. */
  private static Map<TopicPartition, Map<Object, Integer>> readCommitted(
      String bootstrap,
      Map<TopicPartition, Long> starts,
      Map<TopicPartition, Long> ends,
      Set<String> compactedNames) {
    Map<TopicPartition, Map<Object, Integer>> hashes = new HashMap<>();
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            bootstrap,
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "none",
            "max.poll.records",
            100_000);
    try (var consumer =
        new KafkaConsumer<>(config, new ByteBufferDeserializer(), new ByteBufferDeserializer())) {
      consumer.assign(starts.keySet());
      starts.forEach(consumer::seek);
      starts.keySet().forEach(partition -> hashes.put(partition, new HashMap<>()));
      TestCluster.waitUntil(
          bootstrap + " is read",
          () -> {
            for (var record : consumer.poll(Duration.ofMillis(100))) {
              var partition = new TopicPartition(record.topic(), record.partition());
              boolean compacted = compactedNames.contains(record.topic());
              if (record.offset() < ends.get(partition)) {
                hashes
                    .get(partition)
                    .compute(
                        compacted
                            ? StandardCharsets.ISO_8859_1
                                .decode(record.key().duplicate())
                                .toString()
                            : record.offset(),
                        (_, _) ->
                            compacted && record.value() == null
                                ? null
                                : Objects.hash(
                                    record.offset(),
                                    record.timestamp(),
                                    record.key(),
                                    record.value(),
                                    Arrays.hashCode(record.headers().toArray())));
              }
            }
            return ends.keySet().stream()
                .allMatch(partition -> consumer.position(partition) >= ends.get(partition));
          });
    }
    return hashes;
  }
}
