package io.tidelog.cli.link;

import io.tidelog.cli.admin.TextFormats;
import io.tidelog.link.control.LinkStatus;
import io.tidelog.link.control.LinkStatus.TopicStatus;
import io.tidelog.metadata.model.TopicLink;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Formats a {@link LinkStatus} for a terminal. */
final class LinkStatusText {
  private static final int MAX_TOPIC_COUNT = 20;

  private LinkStatusText() {}

  static List<String> formatStatus(LinkStatus status) {
    List<String> lines = new ArrayList<>();
    lines.add("Link '%s' from %s is %s.".formatted(status.name(), status.source(), status.state()));
    Map<TopicLink.State, Long> counts =
        status.topics().stream()
            .collect(
                Collectors.groupingBy(TopicStatus::state, TreeMap::new, Collectors.counting()));
    lines.add(
        "Topics: "
            + (counts.isEmpty()
                ? "none matches '" + status.topicPattern() + "'"
                : counts.entrySet().stream()
                    .map(count -> count.getValue() + " " + count.getKey())
                    .collect(Collectors.joining(", ")))
            + ". Groups: "
            + status.groupCount()
            + ".");
    lines.add(
        "Lag: "
            + (status.findLagRecords() == null ? "unknown" : status.lagRecords() + " records")
            + (status.unknownPartitionCount() == 0 || status.lagRecords() == 0
                ? ""
                : ", as last known for " + status.unknownPartitionCount() + " partitions")
            + (status.maxBytesPerSecond() == 0
                ? "."
                : ". Rate limit: " + TextFormats.formatBytes(status.maxBytesPerSecond()) + "/s."));
    if (!status.sourceError().isEmpty() && !status.alerts().contains(status.sourceError())) {
      lines.add(status.sourceError());
    }
    status.alerts().forEach(alert -> lines.add("Alert: " + alert));
    status.notCopied().forEach(problem -> lines.add("Not copied: " + problem));
    if (!status.topics().isEmpty()) {
      lines.add("");
      lines.addAll(formatTopics(status.topics()));
    }
    return lines;
  }

  /** Lists the topics with errors and with the most missing records. */
  private static List<String> formatTopics(List<TopicStatus> topics) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("TOPIC", "STATE", "PARTITIONS", "LAG", "STRANDED", "ERROR"));
    topics.stream()
        .sorted(
            Comparator.comparing((TopicStatus topic) -> topic.error().isEmpty())
                .thenComparingLong(topic -> -topic.lagRecords() - topic.strandedRecords()))
        .limit(MAX_TOPIC_COUNT)
        .forEach(
            topic ->
                rows.add(
                    TextFormats.formatRow(
                        topic.name(),
                        topic.state(),
                        topic.partitionCount(),
                        Objects.toString(topic.findLagRecords(), "unknown"),
                        Objects.toString(topic.findStrandedRecords(), "unknown"),
                        topic.error())));
    List<String> lines = new ArrayList<>(TextFormats.formatTable(rows).lines().toList());
    if (topics.size() > MAX_TOPIC_COUNT) {
      lines.add("--json lists the other " + (topics.size() - MAX_TOPIC_COUNT) + " topics.");
    }
    return lines;
  }
}
