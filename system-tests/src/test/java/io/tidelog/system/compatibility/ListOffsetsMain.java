package io.tidelog.system.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/** Takes BOOTSTRAP and TOPIC. Calls {@code listOffsets} for each line of its input. */
final class ListOffsetsMain {
  private ListOffsetsMain() {}

  public static void main(String[] arguments) throws Exception {
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    var query = Map.of(new TopicPartition(arguments[1], 0), OffsetSpec.latest());
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        admin.listOffsets(query).all().get();
        System.out.println("completed=" + line);
      }
    }
  }
}
