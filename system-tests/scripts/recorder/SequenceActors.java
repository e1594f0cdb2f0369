import java.util.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Idempotent producers that repeat recent and old batches, and send other records with a used sequence. */
final class SequenceActors {
  /** The record of the batch that has the producer's next sequence. */
  static final ThreadLocal<String> NEW_ID = new ThreadLocal<>();

  static void startActors() {
    startProducer("sequence-0", new TopicPartition("appendtime", 0));
    startProducer("sequence-1", new TopicPartition("trim", 0));
  }

  static void startProducer(String name, TopicPartition partition) {
    var wires = WireActors.openWires(2500);
    Recorder.startActor(name, 10, () -> {
      long producerId = WireActors.initializeProducer(wires, null);
      List<Map.Entry<String, MemoryRecords>> batches = new ArrayList<>();
      for (int sequence = 0; sequence < 60 && !Recorder.stopping; sequence++) {
        double startTime = Recorder.getTime();
        NEW_ID.set(Recorder.allocateId());
        batches.add(Map.entry(NEW_ID.get(), WireActors.createBatch(partition, NEW_ID.get(), producerId, sequence)));
        sendBatch(wires, partition, "new", batches.getLast());
        int recentSequence = Math.max(0, sequence - Recorder.chooseInt(5));
        int choice = Recorder.chooseInt(4);
        if (choice == 0) {
          String id = Recorder.allocateId();
          sendBatch(wires, partition, "reuse", Map.entry(id, WireActors.createBatch(partition, id, producerId, recentSequence)));
        } else if (choice == 1 && sequence > 5) {
          sendBatch(wires, partition, "old_retry", batches.get(Recorder.chooseInt(sequence - 4)));
        } else {
          sendBatch(wires, partition, "recent_retry", batches.get(recentSequence));
        }
        Recorder.reportProgress(startTime);
        Thread.sleep(100);
      }
    });
  }

  static void sendBatch(List<Wire> wires, TopicPartition partition, String kind, Map.Entry<String, MemoryRecords> batch) throws InterruptedException {
    Recorder.recordEvent("sequence_step", Recorder.getTime(), "kind", kind, "sequence", batch.getValue().firstBatch().baseSequence());
    WireActors.askBrokers(wires, wire -> WireActors.produceBatch(wire, partition, batch.getKey(), batch.getValue()));
  }
}
