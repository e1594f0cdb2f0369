import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** Times a replay of batches above max.partition.fetch.bytes, alone and beside busy partitions. */
public class LargeBatches {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> config = Map.of("bootstrap.servers", arguments[0], "max.request.size", 16_000_000);
    try (Admin admin = Admin.create(config)) {
      admin.createTopics(List.of(new NewTopic("busy", 20, (short) 1),
          new NewTopic("large", 1, (short) 1).configs(Map.of("max.message.bytes", "16000000")))).all().get();
    }
    var producer = new KafkaProducer<>(config, new StringSerializer(), new ByteArraySerializer());
    Random random = new Random(1);
    for (int index = 0; index < 60; index++) {
      byte[] value = new byte[1_500_000 + random.nextInt(3_000_000)];
      random.nextBytes(value);
      producer.send(new ProducerRecord<>("large", value));
      producer.send(new ProducerRecord<>("large", new byte[20_000])).get();
    }
    Thread.ofPlatform().daemon().start(() -> {
      for (int index = 0; ; index++) {
        producer.send(new ProducerRecord<>("busy", "k" + index, new byte[200]));
        java.util.concurrent.locks.LockSupport.parkNanos(200_000);
      }
    });
    for (int busyCount : new int[] {0, 20, 0, 20}) {
      try (var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new ByteArrayDeserializer())) {
        TopicPartition large = new TopicPartition("large", 0);
        List<TopicPartition> partitions = new ArrayList<>(List.of(large));
        for (int index = 0; index < busyCount; index++) partitions.add(new TopicPartition("busy", index));
        consumer.assign(partitions);
        consumer.seek(large, 0);
        long startMs = System.currentTimeMillis();
        while (consumer.position(large) < 120 && System.currentTimeMillis() - startMs < 20_000) consumer.poll(Duration.ofMillis(100));
        System.out.printf("busyCount=%d: %d of 120 records in %d ms%n", busyCount, consumer.position(large), System.currentTimeMillis() - startMs);
      }
    }
    System.exit(0);
  }
}
