package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.ExpectedFailure;
import io.tidelog.system.TestCluster;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.AbstractSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.Sender;
import org.apache.kafka.clients.producer.internals.TransactionManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * The Java producer's sender thread checks for incomplete batches, and then takes the next request.
 * These tests suspend it between the two steps, so that EndTxn precedes the last record.
 */
class CommitWithoutFlushTest {
  private static KafkaFixture fixture;

  @BeforeAll
  static void startCluster() {
    fixture = new KafkaFixture();
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void commitsWhenEndTxnPrecedesAllRecords() throws ReflectiveOperationException {
    KafkaProducer<String, String> producer = createProducer("only");
    try {
      for (String value : List.of("a", "b")) {
        producer.beginTransaction();
        commitAheadOfRecord(producer, new ProducerRecord<>("only", value));
      }
    } finally {
      producer.close(Duration.ZERO);
    }
    assertEquals(List.of("a", "b"), fixture.readCommittedValues("only"));
  }

  @Test
  @ExpectedFailure(bug = "J15")
  void commitsWhenEndTxnPrecedesLastRecord() throws ReflectiveOperationException {
    KafkaProducer<String, String> producer = createProducer("last");
    try {
      producer.beginTransaction();
      getResult(producer.send(new ProducerRecord<>("last", "a")));
      commitAheadOfRecord(producer, new ProducerRecord<>("last", "b"));
    } finally {
      producer.close(Duration.ZERO);
    }
    // Aborts the transaction that the late record may have started.
    getResult(fixture.getAdmin().fenceProducers(List.of("last")).all());
    assertEquals(List.of("a", "b"), fixture.readCommittedValues("last"));
  }

  private static KafkaProducer<String, String> createProducer(String topic)
      throws ReflectiveOperationException {
    fixture.createTopic(topic, 1);
    KafkaProducer<String, String> producer =
        fixture.createProducer(Map.of("transactional.id", topic));
    Object batches = readField(readField(producer, "accumulator"), "incomplete");
    var manager = (TransactionManager) readField(producer, "transactionManager");
    findField(batches, "incomplete").set(batches, new SuspendingBatchSet(manager));
    producer.initTransactions();
    assertEquals(1, producer.partitionsFor(topic).size());
    return producer;
  }

  private static void commitAheadOfRecord(
      KafkaProducer<String, String> producer, ProducerRecord<String, String> record)
      throws ReflectiveOperationException {
    Object batches = readField(readField(producer, "accumulator"), "incomplete");
    var batchSet = (SuspendingBatchSet) readField(batches, "incomplete");
    var sender = (Sender) readField(producer, "sender");
    batchSet.suspensionRequested = true;
    TestCluster.waitUntil(
        "the sender thread is suspended",
        () -> {
          sender.wakeup();
          return !batchSet.suspensionRequested;
        });
    var _ = producer.send(record);
    producer.commitTransaction();
  }

  private static Object readField(Object owner, String name) throws ReflectiveOperationException {
    return findField(owner, name).get(owner);
  }

  private static Field findField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  /** On request, delays the result of one {@code isEmpty()} until a commit has begun. */
  private static final class SuspendingBatchSet extends AbstractSet<Object> {
    private final Set<Object> batches = new HashSet<>();
    private final TransactionManager manager;
    volatile boolean suspensionRequested;

    SuspendingBatchSet(TransactionManager manager) {
      this.manager = manager;
    }

    @Override
    public synchronized boolean isEmpty() {
      boolean empty = batches.isEmpty();
      if (empty && suspensionRequested) {
        suspensionRequested = false;
        try {
          while (!readField(manager, "currentState").toString().equals("COMMITTING_TRANSACTION")) {
            wait(10); // Releases the monitor, which send() needs.
          }
        } catch (InterruptedException | ReflectiveOperationException e) {
          throw new IllegalStateException(e);
        }
      }
      return empty;
    }

    @Override
    public boolean add(Object batch) {
      return batches.add(batch);
    }

    @Override
    public Iterator<Object> iterator() {
      return batches.iterator();
    }

    @Override
    public int size() {
      return batches.size();
    }
  }
}
