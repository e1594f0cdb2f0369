package io.tidelog.cli.diagnosis;

import io.tidelog.cli.admin.TextFormats;
import io.tidelog.metadata.model.AuditEvent;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A likely cause of slow service. Unlike a problem, it comes from thresholds on recent traffic, and
 * fails no check. Component names are JSON field names.
 *
 * @param cause may contain a client's text
 */
public record Finding(Kind kind, String cause, String action) {
  /** The kinds of finding, causes before their consequences. */
  public enum Kind {
    SLOW_VOLUME(
        "Check that storage's disk, host and network. `tidelog top latency` compares the volumes."),
    SLOW_BROKER("Check that broker's CPU, garbage collection and network."),
    SLOW_OBJECT_STORE(
        "Replays are slow, and the WALs may fill. Check the store and the network to it. `tidelog top latency` shows each kind of request."),
    DOMINANT_CLIENT(
        "If that is unexpected, limit it with `kafka-configs.sh --alter --entity-type clients --entity-name ID --add-config producer_byte_rate=BYTES`, or consumer_byte_rate or request_percentage. `tidelog top clients` lists the others."),
    FREQUENT_REBALANCES(
        "Its consumers pause at each one. `tidelog top groups GROUP` lists the reasons; see docs/guides/troubleshooting.md."),
    RETENTION_CHANGED(
        "If that was a mistake that you have not undone yet, `tidelog undelete TOPIC` restores the removed records within `undelete.grace.ms`. `tidelog audit retention` lists these changes.");

    private final String action;

    Kind(String action) {
      this.action = action;
    }
  }

  /** S3 answers nearly every request in half of this time. */
  public static final int SLOW_OBJECT_REQUEST_MS = 500;

  /** Describes the changes of {@code events} that were made in the hour before {@code nowMs}. */
  public static List<Finding> describeRetentionChanges(List<AuditEvent> events, long nowMs) {
    return events.stream()
        .filter(event -> event.change().action().matches("Set (log\\.)?retention\\.\\w+"))
        .filter(event -> nowMs - event.timeMs() < TimeUnit.HOURS.toMillis(1))
        .limit(3)
        .map(event -> of(Kind.RETENTION_CHANGED, TextFormats.formatEvent(event) + "."))
        .toList();
  }

  public static Finding of(Kind kind, String cause) {
    return new Finding(kind, cause, kind.action);
  }

  public String formatText() {
    return "FINDING " + kind + ": " + TextFormats.escapeControls(cause) + "\n  " + action;
  }
}
