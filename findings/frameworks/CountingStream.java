import java.util.*;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.*;

/** Counts each key of "input" into "counts", exactly once. Arguments: BOOTSTRAP GROUP_PROTOCOL STATE_DIRECTORY. */
public class CountingStream {
  public static void main(String[] arguments) {
    var config = new Properties();
    config.putAll(Map.of("bootstrap.servers", arguments[0], "group.protocol", arguments[1], "state.dir", arguments[2],
        "application.id", "counter", "processing.guarantee", "exactly_once_v2",
        "default.key.serde", Serdes.StringSerde.class, "default.value.serde", Serdes.StringSerde.class));
    var builder = new StreamsBuilder();
    builder.<String, String>stream("input").groupByKey().count().toStream().mapValues(count -> count.toString()).to("counts");
    var streams = new KafkaStreams(builder.build(), config);
    Runtime.getRuntime().addShutdownHook(new Thread(
        () -> streams.close(CloseOptions.groupMembershipOperation(CloseOptions.GroupMembershipOperation.LEAVE_GROUP))));
    streams.start();
  }
}
