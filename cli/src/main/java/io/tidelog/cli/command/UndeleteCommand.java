package io.tidelog.cli.command;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.TextFormats;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.metadata.history.RetentionPolicy;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.RestorableDeletion;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.ClusterQuery.DeletionStatus;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.Precondition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists, undoes and purges the deletions that are in their grace period. */
@Command(
    name = "undelete",
    description = "Restores a deleted topic or deleted records.",
    footer =
        "%nWithout TOPIC, lists what can be restored. Undoing a shortened retention also restores the previous limits.")
public final class UndeleteCommand implements Runnable {
  @Parameters(paramLabel = "TOPIC", description = "The name of each topic at its deletion.")
  private List<String> topicNames = List.of();

  @Option(
      names = "--id",
      paramLabel = "ID",
      description =
          "Selects one of several deletions. The topic's later ones are undone with it, and its earlier ones are purged with it.")
  private @Nullable Long deletionId;

  @Option(
      names = "--purge",
      description = "Makes the deletions of TOPIC final at once, instead of undoing them.")
  private boolean purges;

  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public void run() {
    if (topicNames.size() != 1 && deletionId != null) {
      throw new ConfigurationException("--id needs exactly one TOPIC");
    }
    if (topicNames.isEmpty() && purges) {
      throw new ConfigurationException("--purge needs a TOPIC");
    }
    try (var admin = new ClusterAdmin(target.loadRunningClusterSettings())) {
      ClusterQuery.Deletions listing = listDeletions(admin);
      if (topicNames.isEmpty()) {
        System.out.print(
            listing.deletions().isEmpty()
                ? "Nothing can be restored. " + describeGracePeriod(listing) + "\n"
                : formatDeletions(listing.deletions()));
        return;
      }
      List<String> failures = new ArrayList<>();
      for (String topicName : new LinkedHashSet<>(topicNames)) {
        try {
          List<DeletionStatus> selected = selectDeletions(listing, topicName);
          if (purges) {
            purgeDeletions(admin, selected);
          } else {
            undoDeletion(admin, listing, selected);
          }
        } catch (OperationException e) {
          failures.add(e.getMessage());
        }
      }
      if (!failures.isEmpty()) {
        throw new OperationException(String.join(" ", failures));
      }
    }
  }

  private static ClusterQuery.Deletions listDeletions(ClusterAdmin admin) {
    if (ActiveFeatureLevel.getLevel(admin.fetchView().entries())
        < FeatureLevel.RESTORABLE_DELETIONS) {
      throw new OperationException(
          "Deletions are final at once until 'tidelog finish-upgrade' has run.");
    }
    return admin.runQuery(new ClusterQuery.ListDeletions());
  }

  /** Returns at least one deletion. */
  private List<DeletionStatus> selectDeletions(ClusterQuery.Deletions listing, String name) {
    List<DeletionStatus> ofTopic =
        listing.deletions().stream().filter(deletion -> deletion.topicName().equals(name)).toList();
    if (ofTopic.isEmpty()) {
      throw new OperationException(
          "Topic '%s' has no deletion that can be undone. %s"
              .formatted(name, describeGracePeriod(listing)));
    }
    List<DeletionStatus> selected =
        ofTopic.stream()
            .filter(deletion -> deletionId == null || deletion.deletionId() == deletionId)
            .toList();
    if (selected.isEmpty()) {
      System.out.print(formatDeletions(ofTopic));
      throw new OperationException(
          "Topic '%s' has no deletion with the id %d.".formatted(name, deletionId));
    }
    return selected;
  }

  private static void purgeDeletions(ClusterAdmin admin, List<DeletionStatus> deletions) {
    admin.submitCommand(
        new OperatorCommand.PurgeDeletions(
            deletions.stream()
                .collect(
                    Collectors.toMap(
                        DeletionStatus::topicNumber, DeletionStatus::deletionId, Math::max))));
    System.out.printf(
        "Purged what was deleted from topic '%s'. It cannot be restored.%n",
        deletions.getFirst().topicName());
  }

  private static void undoDeletion(
      ClusterAdmin admin, ClusterQuery.Deletions listing, List<DeletionStatus> candidates) {
    DeletionStatus deletion = candidates.getLast();
    // The earlier deletions of records in a deleted topic stay in effect.
    if (candidates.size() > 1
        && !(deletion.deletesTopic()
            && candidates.getFirst().topicNumber() == deletion.topicNumber())) {
      System.out.print(formatDeletions(candidates));
      throw new OperationException(
          "Topic '%s' has %d deletions. Select the first one to undo with --id."
              .formatted(deletion.topicName(), candidates.size()));
    }
    List<DeletionStatus> undone =
        listing.deletions().stream()
            .filter(
                other ->
                    other.topicNumber() == deletion.topicNumber()
                        && other.deletionId() >= deletion.deletionId())
            .toList();
    boolean restoresTopic = undone.getLast().deletesTopic();
    String name = deletion.topicName();
    if (restoresTopic && admin.fetchView().topicsByName().containsKey(name)) {
      throw new OperationException(
          "Another topic has the name '%s'. Stop its producers, copy the records that you need from it, delete it, and repeat this command with --id %d."
              .formatted(name, deletion.deletionId()));
    }
    admin.submitCommand(
        new OperatorCommand.UndoDeletion(
            deletion.topicNumber(),
            deletion.topicId(),
            deletion.deletionId(),
            listing.version(),
            name,
            Precondition.NONE));
    if (restoresTopic) {
      System.out.printf(
          "Restored topic '%s' with %d partitions.%n", name, deletion.partitionCount());
    }
    if (!deletion.deletesTopic()) {
      System.out.printf(
          "Restored %d offsets of topic '%s'.%n",
          undone.stream().mapToLong(DeletionStatus::offsetCount).sum(), name);
    }
    if (undone.stream().anyMatch(other -> other.previousRetention() != null)) {
      RetentionPolicy policy = RetentionPolicy.of(admin.fetchView().topicsByName().get(name));
      System.out.printf(
          "Its limits are now %s.%n", formatLimits(policy.retentionMs(), policy.retentionBytes()));
    }
  }

  private static String describeGracePeriod(ClusterQuery.Deletions listing) {
    return listing.graceMs() == 0
        ? "Deletions are final at once, because undelete.grace.ms is 0."
        : "Deletions are final after " + formatDuration(listing.graceMs()) + ".";
  }

  private static String formatDeletions(List<DeletionStatus> deletions) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("TOPIC", "ID", "AGE", "FINAL IN", "DELETION"));
    deletions.stream()
        .sorted(
            Comparator.comparing(DeletionStatus::topicName)
                .thenComparingLong(DeletionStatus::deletionId))
        .forEach(
            deletion ->
                rows.add(
                    TextFormats.formatRow(
                        deletion.topicName(),
                        deletion.deletionId(),
                        formatDuration(deletion.ageMs()),
                        formatDuration(deletion.remainingMs()),
                        describeDeletion(deletion))));
    return TextFormats.formatTable(rows);
  }

  private static String describeDeletion(DeletionStatus deletion) {
    if (deletion.deletesTopic()) {
      return "the topic, with %d partitions".formatted(deletion.partitionCount());
    }
    RestorableDeletion.Retention previous = deletion.previousRetention();
    if (previous == null && deletion.offsetCount() == 0) {
      return "offsets that are also deleted or expired otherwise, by DeleteRecords";
    }
    return previous == null
        ? "%d offsets, by DeleteRecords".formatted(deletion.offsetCount())
        : "%d offsets, by a retention shortened from %s"
            .formatted(
                deletion.offsetCount(),
                formatLimits(previous.retentionMs(), previous.retentionBytes()));
  }

  private static String formatLimits(long retentionMs, long retentionBytes) {
    return "retention.ms=%d and retention.bytes=%d"
        .formatted(
            retentionMs == Long.MAX_VALUE ? -1 : retentionMs,
            retentionBytes == Long.MAX_VALUE ? -1 : retentionBytes);
  }

  private static String formatDuration(long durationMs) {
    Duration duration = Duration.ofMillis(durationMs);
    return duration.toHours() > 0
        ? "%d h %d min".formatted(duration.toHours(), duration.toMinutesPart())
        : duration.toMinutes() > 0 ? duration.toMinutes() + " min" : duration.toSeconds() + " s";
  }
}
