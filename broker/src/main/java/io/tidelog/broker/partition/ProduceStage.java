package io.tidelog.broker.partition;

import java.util.Locale;

/** The consecutive stages of a Produce request in a broker. Each ends where the next starts. */
public enum ProduceStage {
  /** From the estimated arrival in the socket, through the wait for the cycle, to the parser. */
  READ,
  /** Parsing and validation, including any wait for a worker. */
  VALIDATE,
  /** The wait for the log thread, and for any handoff, quota or WAL space. */
  LOG_WAIT,
  /** The append of the request's own batches. */
  APPEND,
  /** The wait until its group commit is submitted. */
  COMMIT_WAIT,
  /** The frame's checksum and the volume round trips, until a write quorum has confirmed. */
  VOLUME,
  /** The return to the network loop, until the response is encoded. */
  RESPOND;

  /** The histogram that has a {@code stage} label for each constant. */
  public static final String METRIC_NAME = "tidelog_produce_stage_seconds";

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
