package io.tidelog.broker.network;

/** Which clients of a listener get a home broker. */
public enum ClientRouting {
  /** Those that are not known to follow a move without loss. */
  AUTO,
  /** Only those that lose records if Metadata names several leaders. */
  OWNER,
  /** All. */
  HOME
}
