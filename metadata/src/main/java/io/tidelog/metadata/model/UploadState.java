package io.tidelog.metadata.model;

/** How a broker's uploads progress, from which the controller selects the size of its WAL. */
public enum UploadState {
  CURRENT,
  /** A flush is stalled, or one was and the broker has yet to catch up. */
  BEHIND,
  /** A flush is stalled or just was, and the WAL that takes the appends is half full. */
  OVERFLOWING
}
