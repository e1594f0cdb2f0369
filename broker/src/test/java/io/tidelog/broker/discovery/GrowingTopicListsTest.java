package io.tidelog.broker.discovery;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GrowingTopicListsTest {
  private final GrowingTopicLists lists = new GrowingTopicLists();

  @Test
  void recognizesOnlyTheFirstRequestThatExtendsARecentListOfItsTenant() {
    assertFalse(lists.recordList("tenant", createNames(20), 0));
    assertTrue(lists.recordList("tenant", createNames(23), 1));
    assertFalse(lists.recordList("tenant", createNames(23).reversed(), 2));
    assertFalse(lists.recordList("tenant", createNames(19), 3));
    assertFalse(lists.recordList("other", createNames(24), 4));
    assertFalse(lists.recordList("tenant", createNames(25), TimeUnit.MINUTES.toNanos(1)));
  }

  private static List<String> createNames(int count) {
    return IntStream.range(0, count).mapToObj(index -> "topic-" + index).toList();
  }
}
