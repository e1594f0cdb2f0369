package io.tidelog.tools.checker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damages random logs, and expects the verdict of a full trace from the digests. */
class DigestCheckerTest {
  private static final TopicPartition PARTITION = new TopicPartition("topic", 0);

  enum Damage {
    NONE,
    LOSS,
    DUPLICATE,
    SWAP,
    OVERWRITE,
    FOREIGN_RECORD
  }

  @ParameterizedTest
  @EnumSource
  void agreesWithTheTraceChecker(Damage damage) {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      int sendCount = random.nextInt(2, 50);
      List<Integer> log = new ArrayList<>(IntStream.range(0, sendCount).boxed().toList());
      int index = random.nextInt(sendCount);
      int otherIndex = (index + random.nextInt(1, sendCount)) % sendCount;
      switch (damage) {
        case NONE -> {}
        case LOSS -> log.remove(/* index */ index);
        case DUPLICATE -> log.add(otherIndex + 1, index);
        case SWAP -> Collections.swap(log, index, otherIndex);
        case OVERWRITE -> log.set(index, otherIndex);
        case FOREIGN_RECORD -> log.add(index + 1, sendCount);
      }

      assertEquals(damage == Damage.NONE, isValidByTrace(sendCount, log), "seed=" + seed);
      assertEquals(damage == Damage.NONE, isValidByDigests(sendCount, log), "seed=" + seed);
    }
  }

  /** Each value below {@code sendCount} was acknowledged at the offset that equals it. */
  private static boolean isValidByTrace(int sendCount, List<Integer> log) {
    var trace = new ClientTrace();
    for (int value = 0; value < sendCount; value++) {
      trace.addEvent(
          new Event.Send(
              "producer",
              true,
              PARTITION,
              value,
              Event.NO_TRANSACTION,
              0,
              1,
              Event.Outcome.SUCCEEDED,
              value));
    }
    List<Event.Entry> entries =
        IntStream.range(0, log.size())
            .mapToObj(offset -> new Event.Entry(offset, log.get(offset)))
            .toList();
    trace.addEvent(new Event.FinalRead(PARTITION, false, 0, log.size(), entries));
    trace.addEvent(new Event.FinalRead(PARTITION, true, 0, log.size(), entries));
    return TraceChecker.checkTrace(trace).getAnomalies().isEmpty();
  }

  private static boolean isValidByDigests(int sendCount, List<Integer> log) {
    var checker = new DigestChecker(_ -> PARTITION, new long[1]);
    var producer = checker.new ProducerChecks();
    var group = checker.new GroupChecks("group", new long[1]);
    for (int value = 0; value < sendCount; value++) {
      producer.addAcknowledgement(0, value, value, value);
    }
    for (int offset = 0; offset < log.size(); offset++) {
      assertTrue(group.addDelivery(0, offset, true, log.get(offset)));
    }
    checker.checkEndOffset(0, log.size(), checker.getAcknowledged());
    group.checkRecords(0, checker.getAcknowledged());
    return checker.getViolations().getAnomalies().isEmpty();
  }
}
