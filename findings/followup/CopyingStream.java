import java.util.*;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.*;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.Consumed;

/** Copies `orders` to `payments` exactly once, with a commit every 50 s. Takes BOOTSTRAP STATE_DIRECTORY. */
final class CopyingStream {
  public static void main(String[] arguments) {
    var config = new Properties();
    config.putAll(Map.of("bootstrap.servers", arguments[0], "state.dir", arguments[1], "application.id", "copier",
        "processing.guarantee", "exactly_once_v2", "commit.interval.ms", 50_000, "producer.transaction.timeout.ms", 300_000));
    var builder = new StreamsBuilder();
    builder.stream("orders", Consumed.with(Serdes.String(), Serdes.String())).peek((key, value) -> System.out.println("COPIED " + value)).to("payments");
    var streams = new KafkaStreams(builder.build(), config);
    streams.setUncaughtExceptionHandler(error -> {
      System.out.println("FATAL " + error + ", caused by " + error.getCause());
      return StreamThreadExceptionResponse.SHUTDOWN_CLIENT; // The default.
    });
    streams.start();
  }
}
