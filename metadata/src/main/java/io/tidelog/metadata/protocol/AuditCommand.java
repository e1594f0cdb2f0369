package io.tidelog.metadata.protocol;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.Since;
import io.tidelog.common.codec.Tag;
import io.tidelog.metadata.model.AuditEvent;
import java.util.List;
import java.util.stream.IntStream;

/** Commands that add to the audit log. No transition reads that log. */
public sealed interface AuditCommand extends Command {
  /**
   * Applies {@code command}, and stores {@code events} if it succeeds. Only the controller leader
   * creates this command. If the result has items, the event at each index belongs to that item.
   */
  @Tag(651)
  @Since(FeatureLevel.AUDIT_LOG)
  record Audited(Command command, List<AuditEvent> events) implements AuditCommand {
    /** Returns the events that have happened if {@code command} had {@code result}. */
    public List<AuditEvent> selectEvents(CommandResult result) {
      List<CommandResult.Item> items = result.items();
      return IntStream.range(0, result.status() == CommandResult.Status.OK ? events.size() : 0)
          .filter(
              index ->
                  index >= items.size() || items.get(index).status() == CommandResult.Status.OK)
          .mapToObj(events::get)
          .filter(event -> !event.change().hasEqualValues())
          .toList();
    }
  }

  /** Stores events that no command has caused. A repetition stores them again. */
  @Tag(652)
  @Since(FeatureLevel.AUDIT_LOG)
  record RecordEvents(List<AuditEvent> events) implements AuditCommand {}

  /** Returns the command inside an {@link Audited}, or else {@code command}. */
  static Command unwrapCommand(Command command) {
    return command instanceof Audited audited ? audited.command : command;
  }
}
