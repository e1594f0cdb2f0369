package io.tidelog.tools.checker;

import io.tidelog.tools.checker.Event.Entry;
import io.tidelog.tools.checker.Event.FinalRead;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Poll;
import io.tidelog.tools.checker.Event.Send;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * Everything that a trace says about the content of one partition.
 *
 * @param sends in the order of their value ids
 * @param valuesByOffset the final log, and below its start what clients had observed there
 * @param committedValuesByOffset the same for read_committed consumers
 */
record ObservedLog(
    TopicPartition partition,
    long startOffset,
    long endOffset,
    List<Send> sends,
    List<Poll> polls,
    NavigableMap<Long, Long> valuesByOffset,
    NavigableMap<Long, Long> committedValuesByOffset,
    Map<Long, Long> offsetsByValue) {

  static ObservedLog createLog(
      FinalRead fullRead, FinalRead committedRead, List<Send> sends, List<Poll> polls) {
    var deletedValues = new TreeMap<Long, Long>();
    streamObservations(sends, polls)
        .filter(entry -> entry.offset() < fullRead.startOffset())
        .forEach(entry -> deletedValues.putIfAbsent(entry.offset(), entry.valueId()));
    NavigableMap<Long, Long> valuesByOffset = addEntries(deletedValues, fullRead);
    var offsetsByValue = new HashMap<Long, Long>();
    valuesByOffset.forEach((offset, valueId) -> offsetsByValue.putIfAbsent(valueId, offset));
    List<Send> orderedSends =
        sends.stream().sorted(Comparator.comparingLong(Send::valueId)).toList();
    inferDeletedOffsets(orderedSends, fullRead.startOffset(), deletedValues, offsetsByValue);
    valuesByOffset.putAll(deletedValues);
    return new ObservedLog(
        fullRead.partition(),
        fullRead.startOffset(),
        fullRead.endOffset(),
        orderedSends,
        polls,
        valuesByOffset,
        addEntries(deletedValues, committedRead),
        offsetsByValue);
  }

  /** Returns each pair of offset and value that a producer or a consumer was given. */
  static Stream<Entry> streamObservations(List<Send> sends, List<Poll> polls) {
    return Stream.concat(
        sends.stream()
            .filter(send -> send.outcome() == Outcome.SUCCEEDED && send.offset() >= 0)
            .map(send -> new Entry(send.offset(), send.valueId())),
        polls.stream().flatMap(poll -> poll.entries().stream()));
  }

  NavigableMap<Long, Long> getVisibleValues(boolean committedOnly) {
    return committedOnly ? committedValuesByOffset : valuesByOffset;
  }

  /**
   * Locates the deleted records that were acknowledged without an offset and never read. Each gets
   * the first unobserved offset below {@code startOffset} after its producer's previous record and
   * all earlier acknowledgements. If there is none, the record counts as lost.
   */
  private static void inferDeletedOffsets(
      List<Send> sends,
      long startOffset,
      Map<Long, Long> deletedValues,
      Map<Long, Long> offsetsByValue) {
    var acknowledgedOffsets = new RunningMaximum();
    sends.forEach(send -> acknowledgedOffsets.addObservation(send.endNs(), send.offset()));
    var lastOffsetsByProducer = new HashMap<String, Long>();
    for (Send send : sends) {
      if (send.outcome() == Outcome.SUCCEEDED
          && send.offset() < 0
          && !offsetsByValue.containsKey(send.valueId())) {
        long precedingOffset =
            Math.max(
                lastOffsetsByProducer.getOrDefault(send.producer(), -1L),
                acknowledgedOffsets.getMaximumBefore(send.startNs()));
        LongStream.range(precedingOffset + 1, startOffset)
            .filter(offset -> !deletedValues.containsKey(offset))
            .findFirst()
            .ifPresent(
                offset -> {
                  deletedValues.put(offset, send.valueId());
                  offsetsByValue.put(send.valueId(), offset);
                });
      }
      lastOffsetsByProducer.merge(
          send.producer(), offsetsByValue.getOrDefault(send.valueId(), -1L), Math::max);
    }
  }

  private static NavigableMap<Long, Long> addEntries(
      NavigableMap<Long, Long> deletedValues, FinalRead read) {
    var values = new TreeMap<>(deletedValues);
    read.entries().forEach(entry -> values.put(entry.offset(), entry.valueId()));
    return values;
  }
}
