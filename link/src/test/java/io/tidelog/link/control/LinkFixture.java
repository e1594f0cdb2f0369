package io.tidelog.link.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.link.LinkCipher;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.LinkCredentials;
import io.tidelog.metadata.model.LinkEntries;
import io.tidelog.metadata.model.TopicLink;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;

/** A manager between two fake clusters. The source has the topics orders and payments. */
abstract class LinkFixture {
  static final String NAME = "kafka";
  static final TopicPartition ORDERS = new TopicPartition("orders", 1);
  static final TopicPartition PAYMENTS = new TopicPartition("payments", 0);

  final FakeTime time = new FakeTime();
  final FakeSource source = new FakeSource();
  final FakeTarget target = new FakeTarget();
  final Map<TopicPartition, Long> storedOffsets = new HashMap<>();
  final SourceConnections connections =
      new SourceConnections(
          (_, _) -> source,
          target::getView,
          (_, positions, _) -> {
            positions.forEach(
                (partition, position) -> storedOffsets.put(partition, position.offset()));
            return List.of();
          },
          time);
  LinkCipher cipher = new LinkCipher("secret", "");
  LinkManager manager = createManager();

  LinkFixture() {
    source.createTopic(ORDERS.topic(), 2);
    source.createTopic(PAYMENTS.topic(), 1);
  }

  static Link.Options createOptions(String pattern, boolean startsAtEnd) {
    return new Link.Options("127.0.0.1:1", pattern, 0, startsAtEnd, Set.of());
  }

  static LinkRequest createRequest(Link.Options options) {
    return new LinkRequest.Create(NAME, UUID.randomUUID(), options, LinkCredentials.NONE);
  }

  /** Has none of an earlier manager's memory. */
  final LinkManager createManager() {
    return new LinkManager(target, connections, cipher, Runnable::run, time);
  }

  void createLink() {
    assertOutcome(
        LinkResponse.Outcome.DONE, "copies 2 topics", createRequest(createOptions(".*", false)));
  }

  Link getLink() {
    return LinkEntries.findLink(target.getView().entries(), NAME);
  }

  TopicLink.State getState(TopicPartition partition) {
    return target.getTopic(partition.topic()).link().state();
  }

  LinkStatus getStatus() {
    return manager.handleRequest(new LinkRequest.Describe(NAME)).status();
  }

  void runPeriodicSteps() {
    time.sleep(60_000);
    manager.runTick(LinkEntries.listLinks(target.getView().entries()));
  }

  void setEnds(TopicPartition partition, long sourceEnd, long targetEnd) {
    source.ends.put(partition, sourceEnd);
    target.ends.put(partition, targetEnd);
  }

  void assertOutcome(LinkResponse.Outcome expected, String expectedText, LinkRequest request) {
    LinkResponse response = manager.handleRequest(request);
    assertEquals(expected, response.outcome(), response::toString);
    assertTrue(String.join("\n", response.lines()).contains(expectedText), response::toString);
  }
}
