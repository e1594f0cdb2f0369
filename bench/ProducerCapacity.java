import io.tidelog.tools.client.KafkaConnection;
import java.time.Duration;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

static final String TOPIC = "producer-capacity";
static final int THREAD_COUNT = 8;

int port;
int partitionCount;
long[] producerIds;
long[][] offsets;

/// Gives broker 0 of a local cluster an entry for each producer and partition, and runs COMMAND, which
/// may kill that broker. Then repeats every batch, and expects its first offset. See docs/reference/producers.md.
///
/// Arguments: BOOTSTRAP_PORT PARTITION_COUNT PRODUCER_COUNT COMMAND...
void main(String[] arguments) throws Exception {
  port = Integer.parseInt(arguments[0]);
  partitionCount = Integer.parseInt(arguments[1]);
  producerIds = new long[Integer.parseInt(arguments[2])];
  offsets = new long[producerIds.length][];
  try (Admin admin = Admin.create(Map.of("bootstrap.servers", "127.0.0.1:" + port))) {
    var assignments = new HashMap<Integer, List<Integer>>();
    IntStream.range(0, partitionCount).forEach(index -> assignments.put(index, List.of(0)));
    admin.createTopics(List.of(new NewTopic(TOPIC, assignments))).all().get();
  }
  try (KafkaConnection connection = openConnection(port)) {
    for (int index = 0; index < producerIds.length; index++) {
      var request = new InitProducerIdRequestData().setTransactionalId(null);
      InitProducerIdResponseData response = connection.callBroker(request, 4);
      producerIds[index] = response.producerId();
    }
  }
  runRound("First batches");
  new ProcessBuilder(List.of(arguments).subList(3, arguments.length)).inheritIO().start().waitFor();
  runRound("Retries");
}

void runRound(String name) throws Exception {
  long startNs = System.nanoTime();
  var maxLatencyNs = new AtomicLong();
  try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
    List<Callable<Void>> tasks = new ArrayList<>();
    for (int thread = 0; thread < THREAD_COUNT; thread++) {
      int firstProducer = thread;
      tasks.add(
          () -> {
            Map<Integer, KafkaConnection> connectionsByPort = new HashMap<>();
            Map<Integer, List<Integer>> partitionsByPort = new HashMap<>();
            for (int index = firstProducer; index < producerIds.length; index += THREAD_COUNT) {
              long requestStartNs = System.nanoTime();
              writeUntilAcknowledged(index, connectionsByPort, partitionsByPort);
              maxLatencyNs.accumulateAndGet(System.nanoTime() - requestStartNs, Math::max);
            }
            return null;
          });
    }
    for (Future<Void> result : executor.invokeAll(tasks)) {
      result.get();
    }
  }
  IO.println(
      "%s: %d entries in %.1f s; the slowest producer took %.2f s"
          .formatted(
              name,
              (long) producerIds.length * partitionCount,
              (System.nanoTime() - startNs) / 1e9,
              maxLatencyNs.get() / 1e9));
}

void writeUntilAcknowledged(
    int producer,
    Map<Integer, KafkaConnection> connectionsByPort,
    Map<Integer, List<Integer>> partitionsByPort)
    throws InterruptedException {
  long deadlineNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
  var newOffsets = new long[partitionCount];
  while (true) {
    try {
      if (partitionsByPort.isEmpty()) {
        partitionsByPort.putAll(findLeaders());
      }
      partitionsByPort.forEach(
          (leaderPort, partitions) ->
              writeBatches(
                  connectionsByPort.computeIfAbsent(leaderPort, this::openConnection),
                  producerIds[producer],
                  partitions,
                  newOffsets));
      break;
    } catch (RuntimeException e) {
      if (System.nanoTime() - deadlineNs > 0) {
        throw e;
      }
      connectionsByPort.values().forEach(KafkaConnection::close);
      connectionsByPort.clear();
      partitionsByPort.clear();
      Thread.sleep(50);
    }
  }
  if (offsets[producer] != null && !Arrays.equals(offsets[producer], newOffsets)) {
    throw new AssertionError("A retry of producerId=" + producerIds[producer] + " has a new offset");
  }
  offsets[producer] = newOffsets;
}

void writeBatches(
    KafkaConnection connection, long producerId, List<Integer> partitions, long[] newOffsets) {
  MemoryRecords batch =
      MemoryRecords.withIdempotentRecords(
          Compression.NONE, producerId, (short) 0, 0, new SimpleRecord(-1, new byte[1]));
  var topic = new ProduceRequestData.TopicProduceData().setName(TOPIC);
  partitions.forEach(
      index ->
          topic
              .partitionData()
              .add(new ProduceRequestData.PartitionProduceData().setIndex(index).setRecords(batch)));
  var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
  request.topicData().add(topic);
  ProduceResponseData response = connection.callBroker(request, 9);
  for (var partition : response.responses().iterator().next().partitionResponses()) {
    Errors.forCode(partition.errorCode()).maybeThrow();
    newOffsets[partition.index()] = partition.baseOffset();
  }
}

Map<Integer, List<Integer>> findLeaders() {
  try (KafkaConnection connection = openConnection(port)) {
    var topic = new MetadataRequestData.MetadataRequestTopic().setName(TOPIC);
    MetadataResponseData metadata =
        connection.callBroker(new MetadataRequestData().setTopics(List.of(topic)), 12);
    Errors.forCode(metadata.topics().find(TOPIC).errorCode()).maybeThrow();
    Map<Integer, List<Integer>> partitionsByPort = new HashMap<>();
    for (var partition : metadata.topics().find(TOPIC).partitions()) {
      Errors.forCode(partition.errorCode()).maybeThrow();
      partitionsByPort
          .computeIfAbsent(
              metadata.brokers().find(partition.leaderId()).port(), _ -> new ArrayList<>())
          .add(partition.partitionIndex());
    }
    return partitionsByPort;
  }
}

/** As the Java client, whose batches need no digest. */
KafkaConnection openConnection(int brokerPort) {
  var connection = new KafkaConnection("127.0.0.1", brokerPort, Duration.ofSeconds(40));
  connection.callBroker(
      new ApiVersionsRequestData()
          .setClientSoftwareName("apache-kafka-java")
          .setClientSoftwareVersion("4.4.0"),
      3);
  return connection;
}
