package io.tidelog.controller.audit;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.controller.client.ControllerProtocol;
import io.tidelog.metadata.model.Actor;
import io.tidelog.metadata.model.AuditEvent;
import io.tidelog.metadata.model.AuditEvent.Category;
import io.tidelog.metadata.model.AuditEvent.Change;
import io.tidelog.metadata.protocol.AuditCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.state.ClusterState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Appends each administrative command together with its audit events, so that neither takes effect
 * without the other. Every command from another process passes through it, after its admission, at
 * which the state still has the old values. Confined to the state's scheduler.
 */
public final class CommandAuditor {
  /** The further changes of one command are only counted. */
  static final int MAX_EVENT_BYTES = 256 << 10;

  private static final int MAX_AUTOMATIC_EVENT_BYTES = 8 << 10;

  /** Also covers the last event, which may exceed {@link #MAX_EVENT_BYTES}. */
  private static final int MAX_AUDITED_COMMAND_BYTES =
      ControllerProtocol.MAX_COMMAND_SIZE_BYTES - 2 * MAX_EVENT_BYTES;

  private static final Logger LOG = LoggerFactory.getLogger("io.tidelog.audit");

  private final ClusterState state;
  private final LongSupplier wallClockMs;
  private final Function<Command, CompletableFuture<CommandResult>> append;

  /** {@code append} completes its future on the scheduler. */
  public CommandAuditor(
      ClusterState state,
      LongSupplier wallClockMs,
      Function<Command, CompletableFuture<CommandResult>> append) {
    this.state = state;
    this.wallClockMs = wallClockMs;
    this.append = append;
  }

  /** Appends {@code command}, which arrived from {@code peerHost}. */
  public CompletableFuture<CommandResult> appendCommand(
      Command command, Actor actor, String peerHost) {
    if (command instanceof AuditCommand.RecordEvents(List<AuditEvent> events)) {
      long timeMs = wallClockMs.getAsLong();
      return storeEvents(events.stream().map(event -> event.normalize(timeMs, peerHost)).toList());
    }
    var audited = new AuditCommand.Audited(command, describeCommand(command, actor, peerHost));
    if (audited.events().stream().allMatch(event -> event.change().hasEqualValues())) {
      return append.apply(command);
    }
    if (state.getFeatureLevel() < FeatureLevel.AUDIT_LOG
        || RecordCodec.of(Command.class).computeSizeBytes(command) > MAX_AUDITED_COMMAND_BYTES) {
      return recordAfterwards(audited, append.apply(command));
    }
    return append
        .apply(audited)
        .thenApply(
            result -> {
              audited.selectEvents(result).forEach(CommandAuditor::logEvent);
              return result;
            });
  }

  /** Records {@code command}, which the leader executes without appending it. */
  public CompletableFuture<CommandResult> recordCommand(
      Command command, Actor actor, String peerHost, CompletableFuture<CommandResult> outcome) {
    return recordAfterwards(
        new AuditCommand.Audited(command, describeCommand(command, actor, peerHost)), outcome);
  }

  /** A change of the leader between the two steps loses the events. */
  private CompletableFuture<CommandResult> recordAfterwards(
      AuditCommand.Audited audited, CompletableFuture<CommandResult> outcome) {
    return outcome.thenCompose(
        result -> storeEvents(audited.selectEvents(result)).handle((_, _) -> result));
  }

  private CompletableFuture<CommandResult> storeEvents(List<AuditEvent> events) {
    events.forEach(CommandAuditor::logEvent);
    return events.isEmpty() || state.getFeatureLevel() < FeatureLevel.AUDIT_LOG
        ? CompletableFuture.completedFuture(
            new CommandResult(CommandResult.Status.OK, "", state.getVersion(), 0, List.of()))
        : append.apply(new AuditCommand.RecordEvents(events));
  }

  private List<AuditEvent> describeCommand(Command command, Actor actor, String peerHost) {
    var describer = new ChangeDescriber(state);
    List<Change> changes = describer.describeCommand(command);
    boolean automatic =
        (actor.equals(Actor.NODE) && !ChangeDescriber.managesLink(command))
            || describer.purgesRepartitionTopics(command);
    Category category = automatic ? Category.AUTOMATIC : Category.CHANGE;
    long timeMs = wallClockMs.getAsLong();
    List<AuditEvent> events = new ArrayList<>();
    long sizeBytes = 0;
    while (events.size() < changes.size()) {
      var event = new AuditEvent(category, actor, changes.get(events.size()));
      if (sizeBytes > (automatic ? MAX_AUTOMATIC_EVENT_BYTES : MAX_EVENT_BYTES)) {
        var rest = new Change(event.change().action(), "further resources", null, null);
        events.add(
            new AuditEvent(timeMs, category, actor, rest, changes.size() - events.size())
                .normalize(timeMs, peerHost));
        break;
      }
      events.add(event.normalize(timeMs, peerHost));
      sizeBytes += events.getLast().computeSizeBytes();
    }
    return events;
  }

  private static void logEvent(AuditEvent event) {
    // The brokers log each refusal, and automatic changes are frequent.
    LOG.atLevel(event.category() == Category.CHANGE ? Level.INFO : Level.DEBUG)
        .log(
            "{}: resource={}, oldValue={}, newValue={}, principal={}, address={}, clientId={}, count={}",
            event.change().action(),
            event.change().resource(),
            event.change().oldValue(),
            event.change().newValue(),
            event.actor().principal(),
            event.actor().address(),
            event.actor().clientId(),
            event.count());
  }
}
