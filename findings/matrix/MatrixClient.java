import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** The Java clients of resize-and-kill.py, which states the contract. Arguments: MODE BOOTSTRAP TOPIC. */
void main(String[] arguments) throws InterruptedException {
  String topic = arguments[2];
  var config = new HashMap<String, Object>(Map.of("bootstrap.servers", arguments[1], "metadata.recovery.strategy", "rebootstrap",
      "enable.idempotence", "true", "group.id", topic, "auto.offset.reset", "earliest"));
  if (arguments[0].equals("consume")) {
    var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
    consumer.subscribe(List.of(topic));
    while (true) {
      consumer.poll(Duration.ofSeconds(1)).forEach(record -> IO.println(record.value() + " " + System.currentTimeMillis()));
    }
  }
  var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
  for (int callIndex = 0; ; callIndex++) {
    long startTimeMs = System.currentTimeMillis();
    var futures = new ArrayList<Future<?>>();
    for (int index = 0; index < 10; index++) {
      String value = callIndex + ":" + index;
      futures.add(producer.send(new ProducerRecord<>(topic, index % 2 == 0 ? value : null, value)));
    }
    String outcome = "ok";
    for (Future<?> future : futures) {
      try {
        future.get();
      } catch (ExecutionException error) {
        outcome = error.getMessage();
      }
    }
    IO.println(callIndex + " " + startTimeMs + " " + System.currentTimeMillis() + " " + outcome);
    Thread.sleep(20);
  }
}
