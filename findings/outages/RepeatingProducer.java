import java.io.*;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/** Takes BOOTSTRAP TRANSACTIONAL_ID VALUE [GROUP_ID]. Commits after a line of input, and repeats a refused transaction. */
public final class RepeatingProducer {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> config = Map.of("bootstrap.servers", arguments[0], "transactional.id", arguments[1], "transaction.timeout.ms", 900_000);
    var producer = new KafkaProducer<>(new HashMap<>(config), new StringSerializer(), new StringSerializer());
    producer.initTransactions();
    sendRecords(producer, arguments);
    System.out.println("OPEN");
    new BufferedReader(new InputStreamReader(System.in)).readLine();
    try {
      producer.commitTransaction();
      System.out.println("RESULT committed");
    } catch (RuntimeException refusal) {
      try {
        producer.abortTransaction();
        sendRecords(producer, arguments);
        producer.commitTransaction();
        System.out.println("RESULT repeated");
      } catch (RuntimeException e) {
        System.out.println("RESULT fatal: " + refusal + ", then " + e);
      }
    }
    System.exit(0);
  }

  private static void sendRecords(Producer<String, String> producer, String[] arguments) throws Exception {
    producer.beginTransaction();
    producer.send(new ProducerRecord<>("orders", arguments[2])).get();
    if (arguments.length > 3) {
      producer.sendOffsetsToTransaction(Map.of(new TopicPartition("orders", 0), new OffsetAndMetadata(1)), new ConsumerGroupMetadata(arguments[3]));
    } else {
      producer.send(new ProducerRecord<>("payments", arguments[2])).get();
    }
  }
}
