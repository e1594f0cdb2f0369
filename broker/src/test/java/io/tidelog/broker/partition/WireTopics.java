package io.tidelog.broker.partition;

import io.tidelog.metadata.model.Topic;

/** Creates topics for the tests of other packages. */
public final class WireTopics {
  private WireTopics() {}

  public static WireTopic createTopic(Topic topic) {
    return new WireTopic(
        topic, BatchConfig.parseConfig(topic.resolveConfigs()), new TrafficCounters());
  }

  public static WireTopicTable getEmptyTable() {
    return WireTopicTable.EMPTY;
  }
}
