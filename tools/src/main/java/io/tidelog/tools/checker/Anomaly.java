package io.tidelog.tools.checker;

/** The ways in which a trace can violate the guarantees. */
public enum Anomaly {
  /** A record that was acknowledged is absent from the final log. */
  LOST_WRITE,
  /** Two values were observed at one offset. */
  CONFLICTING_OFFSET,
  /** One value was observed at two offsets: it was stored twice, or it moved. */
  DUPLICATE,
  /** An offset was assigned to neither a record nor a transaction marker. */
  OFFSET_GAP,
  /** Offsets contradict one producer's order, or the real-time order of two sends. */
  REORDERED_WRITE,
  /** A consumer received a value that was never sent to that partition. */
  UNKNOWN_VALUE,
  /** A record is stored although its producer was told that it was not. */
  FAILED_WRITE_STORED,
  /** A consumer received a record that is absent from the final log. */
  UNCOMMITTED_READ,
  /** A consumer skipped a record. */
  SKIPPED_READ,
  /** A consumer's offsets went backwards. */
  REPEATED_READ,
  /** A subscriber never received a committed record. */
  UNSEEN_WRITE,
  /** A read_committed consumer received a record of an aborted transaction. */
  ABORTED_READ,
  /** A read_committed consumer received a record before its commit was requested. */
  DIRTY_READ,
  /** Some records of a committed transaction are invisible. */
  TORN_TRANSACTION,
  /** A group's position is older than an acknowledged commit, or was never committed. */
  WRONG_COMMITTED_OFFSET,
  /** A share group lost a confirmed acknowledgement, or its start offset decreased. */
  LOST_ACKNOWLEDGEMENT,
  /** A move counted against a record's delivery limit. */
  WRONG_DELIVERY_COUNT,
  /** The latest offset is below one that was already visible, or beyond the log. */
  WRONG_END_OFFSET,
  /** Records were deleted without a request or before their retention, or reappeared. */
  WRONG_START_OFFSET,
  /** Key compaction removed a key's last record, or a deleted key has a record again. */
  WRONG_COMPACTION,
  /** LogAppendTime decreased within one leader epoch. */
  WRONG_TIMESTAMP,
  /** The index names an object that is missing or corrupt, or counts its references wrongly. */
  CORRUPT_HISTORY,
  /** Moving the partitions transferred a large part of their records. */
  COPIED_HISTORY,
  /** With moves but no fault, a send took over 5 seconds, or failed in spite of retries. */
  SLOW_MOVE,
  /**
   * With moves but no fault, a fetch, an offset commit or a step of a transaction took over 5
   * seconds, or that step failed.
   */
  SLOW_REQUEST,
  /** A SLOW_REQUEST that the latency of concurrent sends or a request's timeout can explain. */
  SLOW_REQUEST_UNDER_LOAD,
  /** A SLOW_REQUEST that is an abort of librdkafka, or a send for which that abort waited. */
  SLOW_ABORT,
  /** A transactional producer was fenced without a successor or a transaction timeout. */
  FALSE_FENCING,
  /** A FALSE_FENCING unless an abandoned initialization took over 15 seconds to arrive. */
  LATE_FENCING,
  /** A client reported an error that no tolerated fault may cause, such as an offset reset. */
  CLIENT_ERROR,
  /** A client or node did not resume after the faults were healed. */
  NO_PROGRESS,
  /** A node exited by itself. */
  NODE_CRASH,
  /** The load generator that runs beside the recorded clients failed its own verification. */
  UNVERIFIED_LOAD,
  /** A long-lived node's memory, threads or files, or the cluster's storage, did not level off. */
  RESOURCE_GROWTH,
  /** The run proves less than it claims: a fault command failed, or a limit was not reached. */
  INVALID_RUN
}
