package io.tidelog.tools.checker;

import static io.tidelog.tools.checker.Event.Outcome.SUCCEEDED;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.tools.checker.Event.Entry;
import io.tidelog.tools.checker.Event.FinalRead;
import io.tidelog.tools.checker.Event.OffsetCommit;
import io.tidelog.tools.checker.Event.OffsetFetch;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Poll;
import io.tidelog.tools.checker.Event.Send;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * Builds traces. Its subclasses show, for each anomaly, a trace that has it and the closest legal
 * one.
 */
abstract class TraceFixture {

  static final TopicPartition PARTITION = new TopicPartition("topic", 0);
  static final long SECOND_NS = 1_000_000_000;

  final ClientTrace trace = new ClientTrace();

  /** Adds a send by a producer of its own, concurrent with all others of this method. */
  void addSend(long valueId, Outcome outcome, long offset) {
    trace.addEvent(
        new Send(
            "producer-" + valueId,
            true,
            PARTITION,
            valueId,
            Event.NO_TRANSACTION,
            0,
            10,
            outcome,
            offset));
  }

  /**
   * Adds acknowledged sends of the values 100, 101 and 102 at offsets 0 to 2, and the final log.
   */
  void addValidLog() {
    IntStream.range(0, 3).forEach(offset -> addSend(100 + offset, SUCCEEDED, offset));
    addFinalLog(0, 100, 1, 101, 2, 102);
  }

  void addFinalLog(long... offsetsAndValues) {
    List<Entry> entries = createEntries(offsetsAndValues);
    for (boolean committedOnly : List.of(false, true)) {
      trace.addEvent(
          new FinalRead(
              PARTITION,
              committedOnly,
              entries.getFirst().offset(),
              entries.getLast().offset() + 1,
              entries));
    }
  }

  void addPoll(long position, long... offsetsAndValues) {
    trace.addEvent(
        new Poll("reader", PARTITION, true, 20, position, createEntries(offsetsAndValues)));
  }

  void addCommit(long offset, long startNs, Outcome outcome) {
    trace.addEvent(
        new OffsetCommit(
            "group",
            PARTITION,
            offset,
            Event.NO_TRANSACTION,
            startNs,
            startNs + 5,
            outcome,
            false));
  }

  void addFetch(long offset, long startNs) {
    trace.addEvent(new OffsetFetch("group", PARTITION, offset, startNs, startNs + 1));
  }

  static List<Entry> createEntries(long... offsetsAndValues) {
    return IntStream.range(0, offsetsAndValues.length / 2)
        .mapToObj(index -> new Entry(offsetsAndValues[2 * index], offsetsAndValues[2 * index + 1]))
        .toList();
  }

  void assertAnomalies(Anomaly... expected) {
    Violations violations = TraceChecker.checkTrace(trace);
    assertEquals(Set.of(expected), violations.getAnomalies(), violations::toString);
  }

  void addScan(long startNs, long endOffset, long... offsetsAndValues) {
    trace.addEvent(
        new Event.Scan(
            PARTITION, 0, endOffset, createEntries(offsetsAndValues), startNs, startNs + 5));
  }
}
