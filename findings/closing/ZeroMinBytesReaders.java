import java.time.Duration;
import java.util.*;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.quota.*;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Sets quotas, moves partitions, and prints "CLIENT TOPIC PARTITION OFFSET" for each record. Arguments: BOOTSTRAP CLIENT_COUNT IS_CONTROL. */
public class ZeroMinBytesReaders {
  static final List<TopicPartition> PARTITIONS = new ArrayList<>();

  public static void main(String[] arguments) throws Exception {
    for (String topic : List.of("plain", "transactional", "compacted")) {
      PARTITIONS.addAll(List.of(new TopicPartition(topic, 0), new TopicPartition(topic, 1)));
    }
    int clientCount = Integer.parseInt(arguments[1]);
    var admin = Admin.create(Map.of("bootstrap.servers", arguments[0]));
    if (!Boolean.parseBoolean(arguments[2])) {
      var quota = List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", 250_000.0));
      for (int index = 1; index < clientCount; index += 5) {
        for (String library : List.of("java", "brod")) {
          var entity = new ClientQuotaEntity(Map.of("client-id", library + "-throttled-" + index));
          admin.alterClientQuotas(List.of(new ClientQuotaAlteration(entity, quota))).all().get();
        }
      }
      new Thread(() -> movePartitions(admin)).start();
    }
    for (int index = 0; index < clientCount; index++) {
      String variant = List.of("default", "throttled", "short", "long", "small").get(index % 5);
      String clientId = "java-" + variant + "-" + index;
      new Thread(() -> printRecords(arguments[0], clientId, variant)).start();
      Thread.sleep(7000);
    }
  }

  static void movePartitions(Admin admin) {
    var random = ThreadLocalRandom.current();
    while (true) {
      try {
        Thread.sleep(1000);
        var target = Optional.of(new NewPartitionReassignment(List.of(random.nextInt(3))));
        admin.alterPartitionReassignments(Map.of(PARTITIONS.get(random.nextInt(PARTITIONS.size())), target)).all().get();
        System.err.println("Requested a move");
      } catch (Exception e) {
        System.err.println(e);
      }
    }
  }

  static void printRecords(String bootstrap, String clientId, String variant) {
    Map<String, Object> config = Map.of("bootstrap.servers", bootstrap, "client.id", clientId, "fetch.min.bytes", 0,
        "auto.offset.reset", "none", "isolation.level", "read_committed", "max.poll.records", 10_000,
        "fetch.max.wait.ms", variant.equals("short") ? 20 : variant.equals("long") ? 20_000 : 500,
        "fetch.max.bytes", variant.equals("small") ? 50_000 : 50 << 20);
    var consumer = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    consumer.assign(PARTITIONS);
    PARTITIONS.forEach(partition -> consumer.seek(partition, 0));
    while (true) {
      var lines = new StringBuilder();
      consumer.poll(Duration.ZERO).forEach(record -> lines.append(clientId + " " + record.topic() + " " + record.partition() + " " + record.offset() + "\n"));
      System.out.print(lines);
      java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
    }
  }
}
