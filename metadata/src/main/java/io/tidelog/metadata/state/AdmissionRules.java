package io.tidelog.metadata.state;

import static io.tidelog.metadata.state.CommandRefusedException.requireCondition;

import io.tidelog.metadata.history.RetentionPolicy;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.EntrySizes;
import io.tidelog.metadata.model.PartitionLosses;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.AuditCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.ConditionalCommand;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.Precondition;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The checks that the leader makes before it appends a command. They are not transitions, because a
 * command that is already in a log must keep its effect. Changes no state.
 */
public final class AdmissionRules {
  private final Tables tables;

  AdmissionRules(Tables tables) {
    this.tables = tables;
  }

  /** Returns the resources that must have no unapplied command when {@code command} is checked. */
  public Set<ConflictKey> listCheckedKeys(Command command) {
    if (command instanceof HistoryCommand.FinishJob finish) {
      return finish.policiesByTopicNumber().keySet().stream()
          .map(tables::findTopic)
          .filter(Objects::nonNull)
          .flatMap(
              topic ->
                  Stream.of(
                      new ConflictKey(ConflictKey.Kind.TOPIC_ID, topic.topicId().hashCode()),
                      ConflictKey.TOPIC_DEFAULTS))
          .collect(Collectors.toSet());
    }
    return command instanceof SupervisorCommand.RemoveBroker
            || !getPrecondition(command).equals(Precondition.NONE)
        ? ConflictKey.listReadKeys(command)
        : Set.of();
  }

  /** Returns a refusal, the first result of a repeated command, or null to append the command. */
  public @Nullable CommandResult findAnswer(Command command) {
    CommandResult firstResult = tables.conflicts.findResult(getPrecondition(command).requestId());
    if (firstResult != null) {
      return firstResult;
    }
    try {
      switch (command) {
        case HistoryCommand.FinishJob finish ->
            finish.policiesByTopicNumber().forEach(this::checkPolicy);
        case SupervisorCommand.RemoveBroker remove -> checkRemoval(remove.brokerId());
        case AuditCommand.Audited _ ->
            throw new CommandRefusedException(
                Status.INVALID, "Only the controller leader creates an Audited command");
        case TopicCommand.UpdateEntries update -> {
          checkPrecondition(update);
          checkEntryReserve(update);
        }
        default -> checkPrecondition(command);
      }
      return null;
    } catch (CommandRefusedException e) {
      CommandResult.Item refusal = e.toItem();
      return createRefusal(refusal.status(), refusal.message());
    }
  }

  /** Returns by how much {@code command} may enlarge the topics and their configs. */
  public long computeGrowthBytes(Command command) {
    return TopicSizes.computeGrowthBytes(tables.topics, command);
  }

  /**
   * Returns a refusal unless the topics have room for {@code command}.
   *
   * @param pendingGrowthBytes the growth by the commands that are appended and not yet applied
   */
  public @Nullable CommandResult findGrowthRefusal(Command command, long pendingGrowthBytes) {
    long growthBytes = computeGrowthBytes(command);
    if (growthBytes == 0) {
      return null;
    }
    long sizeBytes = tables.topics.getTotalSizeBytes() + pendingGrowthBytes + growthBytes;
    if (sizeBytes > TopicSizes.MAX_TOTAL_BYTES) {
      return createRefusal(
          Status.INSUFFICIENT_CAPACITY,
          "The topics with their configs and defaults would take %d bytes; the maximum is %d. Delete topics or configs."
              .formatted(sizeBytes, TopicSizes.MAX_TOTAL_BYTES));
    }
    // growthBytes lacks the copies of the new defaults in the pending topics.
    return command instanceof TopicCommand.UpdateEntries && pendingGrowthBytes > 0
        ? createRefusal(
            Status.UNAVAILABLE,
            "The topic defaults cannot grow while topics are being created or altered")
        : null;
  }

  private CommandResult createRefusal(Status status, String message) {
    return new CommandResult(status, message, tables.changes.getVersion(), 0, List.of());
  }

  private void checkPolicy(int topicNumber, RetentionPolicy plannedPolicy) {
    Topic topic = tables.findTopic(topicNumber);
    if (topic != null) {
      requireCondition(
          !tables.getRetentionPolicy(topicNumber).keepsMoreThan(plannedPolicy),
          Status.UNAVAILABLE,
          "Topic %s keeps more records than when the job was planned",
          topic.name());
    }
  }

  private void checkEntryReserve(TopicCommand.UpdateEntries update) {
    Map<String, byte[]> entries = tables.topics.getEntries();
    long sizeBytes =
        EntrySizes.sumSizes(
            TopicTransitions.mergeMaps(entries, update.updates(), update.removedKeys()), "");
    int maxBytes = EntrySizes.selectMaxBytes(entries, update.updates());
    requireCondition(
        sizeBytes <= maxBytes
            || sizeBytes <= EntrySizes.sumSizes(entries, "")
            || PartitionLosses.isLossUpdate(update.updates())
            || (update.updates().size() == 1
                && update.updates().containsKey(ActiveFeatureLevel.ENTRY_KEY)),
        Status.INVALID,
        "%s, quotas and configs would take %d bytes; the maximum is %d",
        tables.topics.hasAclTable() ? "Credentials" : "ACLs, credentials",
        sizeBytes,
        maxBytes);
  }

  private void checkRemoval(int brokerId) {
    Broker broker = tables.fleet.findBroker(brokerId);
    requireCondition(
        broker == null || !tables.staticDefaults.isRegistrationRequired(broker),
        Status.UNAVAILABLE,
        "Removing brokerId=%d could shorten the default retention",
        brokerId);
  }

  private void checkPrecondition(Command command) {
    long baseVersion = getPrecondition(command).baseVersion();
    if (baseVersion > 0 && !tables.drains.isResumedBy(command)) {
      // Not a CONFLICT, after which the submitter would apply its request a second time.
      requireCondition(
          baseVersion >= tables.changes.getInitialVersion()
              && baseVersion <= tables.changes.getVersion()
              && tables.conflicts.hasAllResultsAfter(baseVersion),
          Status.STALE_EPOCH,
          "The controller does not have the commands since baseVersion=%d; the request may have taken effect",
          baseVersion);
      requireCondition(
          ConflictKey.listReadKeys(command).stream()
              .noneMatch(key -> tables.conflicts.mayHaveChangedAfter(key, baseVersion)),
          Status.CONFLICT,
          "Another command has changed the same resource since baseVersion=%d",
          baseVersion);
    }
    long brokerEpoch = getPrecondition(command).brokerEpoch();
    requireCondition(
        brokerEpoch == 0 || tables.findRegistration(brokerEpoch) != null,
        Status.CONFLICT,
        "brokerEpoch=%d is not registered",
        brokerEpoch);
  }

  private static Precondition getPrecondition(Command command) {
    return command instanceof ConditionalCommand conditional
        ? conditional.precondition()
        : Precondition.NONE;
  }
}
