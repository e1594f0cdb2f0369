import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

/** Arguments: BOOTSTRAP NAME. Prints the outcome of each transaction for mixed_clients.py. */
public class TransactionWriter {
  public static void main(String[] arguments) {
    for (int index = 0; index < 4; index++) {
      String name = arguments[1] + "#" + index;
      int timeoutMs = index < 2 ? 30000 : 1000;
      new Thread(() -> runTransactions(arguments[0], name, timeoutMs)).start();
    }
  }

  static void runTransactions(String bootstrap, String name, int timeoutMs) {
    KafkaProducer<String, String> producer = null;
    for (int number = 0; ; number++) {
      String id = name + "/" + number;
      boolean commit = Math.random() < 0.5;
      try {
        if (producer == null) {
          producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", bootstrap, "transactional.id", name,
              "request.timeout.ms", timeoutMs, "delivery.timeout.ms", 2 * timeoutMs), new StringSerializer(), new StringSerializer());
          producer.initTransactions();
        }
        producer.beginTransaction();
        for (int index = 0; index < 8; index++) {
          producer.send(new ProducerRecord<>("events", index % 2, null, id + "/" + index));
          Thread.sleep(20);
        }
        if (commit) {
          producer.flush();
          producer.commitTransaction();
        } else {
          producer.abortTransaction();
        }
        System.out.println((commit ? "committed " : "aborted ") + id);
      } catch (Exception error) {
        try {
          producer.abortTransaction();
          System.out.println("aborted " + id + " " + (error.getCause() == null ? error : error.getCause()).getClass());
        } catch (Exception abortError) {
          System.out.println("unknown " + id + " " + error.getCause() + " " + abortError);
          producer.close(Duration.ZERO);
          producer = null;
        }
      }
    }
  }
}
