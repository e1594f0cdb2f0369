import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.IntegerDeserializer;
import org.apache.kafka.common.serialization.IntegerSerializer;

/// Writes the keys in rotation to one compacted partition of any Kafka cluster, and reports what
/// remains. See docs/reference/history-figures.md.
///
/// Arguments: BOOTSTRAP KEY_COUNT RECORD_COUNT RECORDS_PER_SECOND TIMESTAMP_SHIFT_MS
/// SCAN_INTERVAL_SECONDS SCAN_COUNT [TOPIC_SETTING=VALUE...]
void main(String[] arguments) throws Exception {
  Map<String, Object> properties =
      Map.of("bootstrap.servers", arguments[0], "batch.size", 262_144, "max.poll.records", 50_000);
  int keyCount = Integer.parseInt(arguments[1]);
  int recordCount = Integer.parseInt(arguments[2]);
  long recordsPerSecond = Long.parseLong(arguments[3]);
  long timestampShiftMs = Long.parseLong(arguments[4]);
  Map<String, String> configs = new HashMap<>(Map.of("cleanup.policy", "compact"));
  Arrays.stream(arguments)
      .skip(7)
      .map(setting -> setting.split("=", 2))
      .forEach(pair -> configs.put(pair[0], pair[1]));
  var partition = new TopicPartition("compacted-" + UUID.randomUUID(), 0);
  try (var admin = Admin.create(properties);
      var producer =
          new KafkaProducer<>(properties, new IntegerSerializer(), new IntegerSerializer());
      var consumer =
          new KafkaConsumer<>(properties, new IntegerDeserializer(), new IntegerDeserializer());
      var sender = Executors.newSingleThreadExecutor()) {
    admin
        .createTopics(List.of(new NewTopic(partition.topic(), 1, (short) 1).configs(configs)))
        .all()
        .get();
    consumer.assign(List.of(partition));
    consumer.endOffsets(List.of(partition));
    long startMs = System.currentTimeMillis();
    Future<?> sends =
        sender.submit(
            () -> {
              for (int offset = 0; offset < recordCount; offset++) {
                long timeMs = startMs + offset * 1000L / recordsPerSecond;
                sleepUntil(timeMs);
                producer.send(
                    new ProducerRecord<>(
                        partition.topic(),
                        0,
                        timeMs + timestampShiftMs,
                        offset % keyCount,
                        offset));
              }
              return null;
            });
    for (int scan = 1; scan <= Integer.parseInt(arguments[6]); scan++) {
      sleepUntil(startMs + scan * 1000 * Long.parseLong(arguments[5]));
      IO.println(
          "second="
              + (System.currentTimeMillis() - startMs) / 1000
              + " "
              + scanPartition(consumer, partition, keyCount));
    }
    sends.get();
    admin.deleteTopics(List.of(partition.topic())).all().get();
  }
}

/** Throws if a record has moved or the latest record of a key is missing. */
String scanPartition(
    KafkaConsumer<Integer, Integer> consumer, TopicPartition partition, int keyCount) {
  consumer.seekToBeginning(List.of(partition));
  long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
  var offsets = new BitSet();
  while (consumer.position(partition) < endOffset) {
    for (var record : consumer.poll(Duration.ofSeconds(1))) {
      if (record.offset() != record.value()) {
        throw new IllegalStateException("The offset differs from the value: " + record);
      }
      offsets.set(record.value(), record.offset() < endOffset);
    }
  }
  long latestStartOffset = consumer.endOffsets(List.of(partition)).get(partition) - keyCount;
  int missingOffset = offsets.nextClearBit((int) Math.max(0, latestStartOffset));
  if (missingOffset < endOffset) {
    throw new IllegalStateException("No record supersedes the missing offset=" + missingOffset);
  }
  return "endOffset=%d firstOffset=%d recordCount=%d"
      .formatted(endOffset, offsets.nextSetBit(0), offsets.cardinality());
}

void sleepUntil(long timeMs) throws InterruptedException {
  long delayMs = timeMs - System.currentTimeMillis();
  if (delayMs > 0) {
    Thread.sleep(delayMs);
  }
}
