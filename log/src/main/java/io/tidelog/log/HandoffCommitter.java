package io.tidelog.log;

import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Submits the commits of one WAL's handoffs. It merges those that wait, because a command costs the
 * controller more than its handoffs do. Confined to the log's thread.
 */
final class HandoffCommitter {
  /** Of handoffs plus their open transactions, which keeps a command far below its size limit. */
  private static final int MAX_MERGED_ENTRY_COUNT = 4096;

  /**
   * With only one, the last handoffs of a takeover would wait for two commits of the controller.
   */
  private static final int MAX_PENDING_COMMAND_COUNT = 3;

  private final LogContext context;
  private final Wal wal;
  private final HandoffSender.Source source;
  private final ArrayDeque<List<BrokerCommand.Handoff>> queuedTransfers = new ArrayDeque<>();
  private int pendingCommandCount;

  HandoffCommitter(LogContext context, Wal wal, HandoffSender.Source source) {
    this.context = context;
    this.wal = wal;
    this.source = source;
  }

  /** The planned moves of a writable source never wait, since that would lengthen their pause. */
  void commitHandoffs(List<BrokerCommand.Handoff> handoffs) {
    queuedTransfers.add(handoffs);
    submitCommands();
  }

  void submitCommands() {
    while (!queuedTransfers.isEmpty()
        && source.isEndDecided()
        && (pendingCommandCount < MAX_PENDING_COMMAND_COUNT || source.isWritable())) {
      submitCommand();
    }
  }

  private void submitCommand() {
    List<BrokerCommand.Handoff> handoffs = new ArrayList<>();
    int entryCount = 0;
    do {
      entryCount += countEntries(queuedTransfers.getFirst());
      handoffs.addAll(queuedTransfers.removeFirst());
    } while (!queuedTransfers.isEmpty()
        && entryCount + countEntries(queuedTransfers.getFirst()) <= MAX_MERGED_ENTRY_COUNT);
    pendingCommandCount++;
    context.submitUntilDecided(
        new BrokerCommand.CommitHandoffs(wal.walEpoch(), wal.holderEpoch(), handoffs),
        () -> !source.isClosed(),
        _ -> {
          pendingCommandCount--;
          submitCommands();
        });
  }

  private static int countEntries(List<BrokerCommand.Handoff> handoffs) {
    return handoffs.stream().mapToInt(handoff -> 1 + handoff.openTransactions().size()).sum();
  }
}
