import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/// Times the lookup of a timestamp in every partition of some topics. See docs/reference/history-figures.md.
///
/// Arguments: BOOTSTRAP TOPIC_PREFIX START_TIME PARTITIONS_PER_REQUEST TIMESTAMP_MS...
void main(String[] arguments) throws InterruptedException {
  try (var consumer =
      new KafkaConsumer<>(
          Map.of("bootstrap.servers", arguments[0]),
          new ByteArrayDeserializer(),
          new ByteArrayDeserializer())) {
    List<TopicPartition> partitions =
        consumer.listTopics().values().stream()
            .flatMap(List::stream)
            .filter(info -> info.topic().startsWith(arguments[1]))
            .map(info -> new TopicPartition(info.topic(), info.partition()))
            .toList();
    consumer.assign(partitions);
    consumer.endOffsets(partitions);
    var requests =
        partitions.stream().gather(Gatherers.windowFixed(Integer.parseInt(arguments[3]))).toList();
    Thread.sleep(Duration.between(Instant.now(), Instant.parse(arguments[2])));
    for (String argument : Arrays.copyOfRange(arguments, 4, arguments.length)) {
      long timestampMs = Long.parseLong(argument);
      long startNs = System.nanoTime();
      long foundCount =
          requests.stream()
              .map(
                  request ->
                      request.stream().collect(Collectors.toMap(key -> key, _ -> timestampMs)))
              .flatMap(query -> consumer.offsetsForTimes(query).values().stream())
              .filter(found -> found != null && found.timestamp() >= timestampMs)
              .count();
      IO.println(
          "Lookup: %d of %d partitions in %d requests and %d ms"
              .formatted(
                  foundCount,
                  partitions.size(),
                  requests.size(),
                  (System.nanoTime() - startNs) / 1_000_000));
    }
  }
}
