package io.tidelog.broker.discovery;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GrowingTopicListsTest {
  private final GrowingTopicLists lists = new GrowingTopicLists();

  @Test
  void recognizesOnlyTheFirstRequestThatExtendsARecentListOfItsTenant() {
    assertFalse(lists.recordList("tenant", List.of("a"), 0));
    assertTrue(lists.recordList("tenant", List.of("a", "b", "c"), 1));
    assertFalse(lists.recordList("tenant", List.of("a", "b", "c"), 2));
    assertFalse(lists.recordList("tenant", List.of("b", "a"), 3));
    assertFalse(lists.recordList("other", List.of("a", "b"), 4));
    assertFalse(lists.recordList("tenant", List.of("a", "d"), TimeUnit.MINUTES.toNanos(1)));
  }
}
