package org.apache.kafka.coordinator.group;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.SubstituteLogger;

/**
 * Reports the rebalances of one {@link GroupMetadataManager}, which tells their reasons only to its
 * logger. RebalanceLogContextTest fails if a release of Kafka rewords the messages.
 */
final class RebalanceLogContext extends LogContext {
  private static final String CLASSIC_REBALANCE =
      "Preparing to rebalance group {} in state {} with old generation {} (reason: {}).";
  private static final Pattern GROUP_PREFIX =
      Pattern.compile("^\\[Group(Id)? \\{}](\\[MemberId \\{}])? ");
  private static final Pattern CAUSE =
      Pattern.compile(
          " joins the \\w+ group( using|\\.$)|(?<!temporarily) left the \\w+ group|has left group|fenced from the group|updated its|Triggering rebalance");

  private final LogContext delegate;
  private final RebalanceListener listener;

  RebalanceLogContext(LogContext delegate, RebalanceListener listener) {
    this.delegate = delegate;
    this.listener = listener;
  }

  @Override
  public Logger logger(Class<?> type) {
    var logger = new ObservingLogger(type.getName());
    logger.setDelegate(delegate.logger(type));
    return logger;
  }

  /** Confined to the shard's events. A cause precedes its rebalance within one event. */
  private final class ObservingLogger extends SubstituteLogger {
    private @Nullable Object causeGroupId;
    private String cause = "";

    ObservingLogger(String name) {
      super(name, new ArrayDeque<>(), /* createdPostInitialization= */ true);
    }

    @Override
    public void info(String format, Object first, Object second) {
      info(format, new Object[] {first, second});
    }

    @Override
    public void info(String format, Object... arguments) {
      super.info(format, arguments);
      observeMessage(format, arguments);
    }

    @Override
    public void debug(String format, Object... arguments) {
      super.debug(format, arguments);
      if (format.contains("updated its subscribed")) {
        observeMessage(format, arguments);
      }
    }

    private void observeMessage(String format, Object[] arguments) {
      if (format.equals(CLASSIC_REBALANCE)) {
        String reason = String.valueOf(arguments[3]);
        // Only the preceding message has the reason that the client gave for leaving.
        reportRebalance(arguments[0], reason, reason.contains("LeaveGroup"));
        return;
      }
      Matcher prefix = GROUP_PREFIX.matcher(format);
      if (!prefix.find()) {
        return;
      }
      if (format.contains("Bumped")) {
        reportRebalance(
            arguments[0], "The subscribed topics or their partitions have changed.", true);
      } else if (CAUSE.matcher(format).find()) {
        // A member that joins also updates its subscription.
        if (!arguments[0].equals(causeGroupId) || !format.contains("updated its")) {
          int skippedCount = prefix.group(2) == null ? 1 : 2;
          causeGroupId = arguments[0];
          cause =
              (skippedCount == 1 ? "" : arguments[1] + ": ")
                  + MessageFormatter.basicArrayFormat(
                      format.substring(prefix.end()),
                      Arrays.copyOfRange(arguments, skippedCount, arguments.length));
        }
        // These types of group log no new epoch when they remove a member.
        if (format.contains("left the streams")
            || format.contains("left the share")
            || format.contains("Streams member")) {
          reportRebalance(arguments[0], cause, true);
        }
      }
    }

    private void reportRebalance(Object groupId, String defaultReason, boolean prefersCause) {
      listener.onRebalance(
          String.valueOf(groupId),
          prefersCause && groupId.equals(causeGroupId) ? cause : defaultReason);
      causeGroupId = null;
    }
  }
}
