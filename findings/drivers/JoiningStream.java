import java.time.Duration;
import java.util.*;
import org.apache.kafka.common.serialization.*;
import org.apache.kafka.streams.*;
import org.apache.kafka.streams.kstream.*;
import org.apache.kafka.streams.state.*;

/** The application of streams-load.py. Arguments: NAME=VALUE... It prints the sum of its global table's counts every second. */
public class JoiningStream {
  public static void main(String[] arguments) throws Exception {
    var config = new Properties();
    for (String argument : arguments) config.put(argument.split("=")[0], argument.split("=")[1]);
    config.putAll(Map.of("default.key.serde", Serdes.StringSerde.class, "default.value.serde", Serdes.StringSerde.class));
    String name = config.getProperty("application.id");
    var builder = new StreamsBuilder();
    KStream<String, String> input = builder.stream("input");
    var grouped = input.groupBy((key, _) -> key);
    grouped.windowedBy(TimeWindows.ofSizeAndGrace(Duration.ofSeconds(10), Duration.ofHours(1))).count().toStream()
        .map((window, count) -> KeyValue.pair(window.key() + "@" + window.window().start(), count.toString())).to(name + "-windows");
    KTable<String, String> counts = grouped.count().mapValues(count -> count.toString(), Materialized.with(Serdes.String(), Serdes.String()));
    counts.toStream().to(name + "-counts");
    counts.join(builder.<String, String>table("digits"), (String count) -> count.substring(count.length() - 1), (count, _) -> count)
        .toStream().to(name + "-foreign");
    KStream<String, String> unique = input.selectKey((key, value) -> key + ":" + value);
    unique.repartition().join(unique.repartition(), (_, _) -> "1", JoinWindows.ofTimeDifferenceAndGrace(Duration.ofSeconds(1), Duration.ofHours(1)))
        .to(name + "-joined");
    builder.globalTable(name + "-counts-copy", Materialized.as("global"));
    counts.toStream().to(name + "-counts-copy");
    var streams = new KafkaStreams(builder.build(), config);
    streams.setUncaughtExceptionHandler(error -> {
      error.printStackTrace();
      Runtime.getRuntime().halt(3);
      return null;
    });
    Runtime.getRuntime().addShutdownHook(new Thread(streams::close));
    streams.start();
    for (; ; Thread.sleep(1000)) {
      try (var entries = streams.store(StoreQueryParameters.fromNameAndType("global", QueryableStoreTypes.<String, String>keyValueStore())).all()) {
        long totalCount = 0;
        while (entries.hasNext()) totalCount += Long.parseLong(entries.next().value);
        System.out.println(java.time.LocalTime.now() + " " + streams.state() + " " + totalCount);
      } catch (RuntimeException error) {
        System.out.println(java.time.LocalTime.now() + " " + streams.state() + " -1");
      }
    }
  }
}
