package io.tidelog.broker.partition;

import io.tidelog.metadata.model.Topic;
import java.util.List;

/** Creates topics for the tests of other packages. */
public final class WireTopics {
  private WireTopics() {}

  public static WireTopic createTopic(Topic topic) {
    return new WireTopic(
        topic, BatchConfig.parseConfig(topic.resolveConfigs()), new TrafficCounters());
  }

  public static WireTopicTable createTable(Topic topic) {
    return WireTopicTable.EMPTY.withTopics(List.of(topic));
  }

  public static WireTopicTable getEmptyTable() {
    return WireTopicTable.EMPTY;
  }
}
