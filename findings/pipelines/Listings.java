import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Creates 100 groups and 100 transactional ids, lists them continuously, and prints each change of the result. Argument: BOOTSTRAP. */
public class Listings {
  public static void main(String[] arguments) throws Exception {
    var admin = Admin.create(Map.of("bootstrap.servers", arguments[0]));
    for (int index = 0; index < 100; index++) {
      admin.fenceProducers(List.of("id-" + index)).all().get();
      admin.alterConsumerGroupOffsets("id-" + index, Map.of(new TopicPartition("input", 0), new OffsetAndMetadata(0))).all().get();
    }
    startListing("transactions", () -> admin.listTransactions().all().get().stream().map(TransactionListing::transactionalId).distinct().count());
    startListing("groups", () -> admin.listGroups().all().get().stream().map(GroupListing::groupId).distinct().count());
  }

  static void startListing(String name, Callable<Long> listing) {
    new Thread(() -> {
      for (String previous = "", result; ; previous = result) {
        try {
          Thread.sleep(20);
          result = "count=" + listing.call();
        } catch (Exception error) {
          result = error.toString();
        }
        if (!result.equals(previous)) System.out.println(java.time.LocalTime.now() + " " + name + " " + result);
      }
    }).start();
  }
}
