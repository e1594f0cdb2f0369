import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Sends each input line "TOPIC VALUE" to partition 0 with default settings, and prints "VALUE OFFSET" or "VALUE ERROR". */
public class LineProducer {
  public static void main(String[] arguments) throws Exception {
    var producer = new KafkaProducer<>(Map.of("bootstrap.servers", arguments[0]), new StringSerializer(), new StringSerializer());
    new BufferedReader(new InputStreamReader(System.in)).lines().map(line -> line.split(" ")).forEach(words ->
        producer.send(new ProducerRecord<>(words[0], 0, null, words[1]),
            (metadata, error) -> System.out.println(words[1] + " " + (error == null ? metadata.offset() : error))));
  }
}
