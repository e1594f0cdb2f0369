package io.tidelog.tools.checker;

/** What a {@link DigestChecker} reports. The names appear in the JSON result of a load. */
public enum LoadAnomaly {
  /** A send failed or got no response in time; its outcome is unknown. */
  FAILED_SEND,
  /** A client got an error that it does not retry. */
  CLIENT_ERROR,
  /** A producer's records got offsets in another order than it sent them. */
  REORDERED,
  /** A record has a wrong checksum or is in the wrong partition. */
  CORRUPT,
  /** A consumer skipped an offset. */
  OFFSET_GAP,
  /** A group did not receive an acknowledged record. */
  UNDELIVERED,
  /** A partition has more records than were acknowledged. */
  DUPLICATED,
  /** A group received another record at an offset than was acknowledged there. */
  MOVED,
  /** A group's committed offset is below one whose commit was acknowledged. */
  LOST_COMMIT
}
