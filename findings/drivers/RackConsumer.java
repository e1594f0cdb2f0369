import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A member of rack-change-skips-records.py that commits the records of each poll. Arguments: TOPIC NAME=VALUE... */
void main(String[] arguments) {
  var config = new HashMap<String, Object>(Map.of("enable.auto.commit", false));
  Stream.of(arguments).skip(1).forEach(argument -> config.put(argument.split("=")[0], argument.split("=")[1]));
  var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
  consumer.subscribe(List.of(arguments[0]), new ConsumerRebalanceListener() {
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      IO.println("ASSIGNMENT");
      partitions.forEach(partition -> IO.println("POSITION " + partition.partition() + " " + consumer.position(partition)));
    }
  });
  while (true) {
    var records = consumer.poll(Duration.ofMillis(100));
    records.forEach(record -> IO.println("RECORD " + record.partition() + " " + record.offset()));
    if (!records.isEmpty()) consumer.commitSync(records.nextOffsets());
  }
}
