package io.tidelog.metadata.protocol;

/** Commands that change which objects are part of the log. */
public sealed interface HistoryCommand extends Command {
  /** Issues an epoch for the keys of the objects that one job writes. */
  record AllocateWriterEpoch(int brokerId, long brokerEpoch) implements HistoryCommand {}
}
