import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Usage: BOOTSTRAP COMMAND... Lists 100 groups and 100 transactional ids every 50 ms while COMMAND runs. */
public class ListDuringDrain {
  static final int EXPECTED_COUNT = 100;
  static final AtomicInteger listingCount = new AtomicInteger();
  static final AtomicInteger incompleteCount = new AtomicInteger();

  public static void main(String[] arguments) throws Exception {
    Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]));
    admin.createTopics(List.of(new NewTopic("events", 1, (short) 1))).all().get();
    List<String> ids = new ArrayList<>();
    for (int index = 0; index < EXPECTED_COUNT; index++) {
      ids.add("id-" + index);
      admin.alterConsumerGroupOffsets(ids.getLast(), Map.of(new TopicPartition("events", 0), new OffsetAndMetadata(0))).all().get();
    }
    admin.fenceProducers(ids).all().get();
    Process command = new ProcessBuilder(List.of(arguments).subList(1, arguments.length)).inheritIO().start();
    try (var executor = Executors.newCachedThreadPool()) {
      executor.submit(() -> repeatListing("groups", command, () -> admin.listGroups().all().get().size()));
      executor.submit(() -> repeatListing("transactions", command,
          () -> (int) admin.listTransactions().all().get().stream().map(TransactionListing::transactionalId).distinct().count()));
    }
    String verdict = incompleteCount.get() > 0 ? "BUG" : command.exitValue() == 0 && listingCount.get() > 0 ? "HOLDS" : "UNDECIDED";
    System.out.printf("%s: %s of %s successful listings were incomplete%n", verdict, incompleteCount, listingCount);
    System.exit(0);
  }

  static Void repeatListing(String kind, Process command, Callable<Integer> countEntries) throws InterruptedException {
    while (!command.waitFor(50, TimeUnit.MILLISECONDS)) {
      try {
        int count = countEntries.call();
        listingCount.incrementAndGet();
        if (count < EXPECTED_COUNT) {
          incompleteCount.incrementAndGet();
          System.out.printf("%tT.%<tL listed %d of %d %s without an error%n", new Date(), count, EXPECTED_COUNT, kind);
        }
      } catch (Exception error) {
        System.out.println("The listing of " + kind + " failed: " + error);
      }
    }
    return null;
  }
}
