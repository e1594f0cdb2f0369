package io.tidelog.metadata.protocol;

import java.util.List;

/**
 * The outcome of a command.
 *
 * @param version the state version that includes the command
 * @param value a number that the command defines, or 0
 * @param items one outcome per item, for the commands that say so
 */
public record CommandResult(
    Status status, String message, long version, long value, List<Item> items) {
  /** The class of an outcome. */
  public enum Status {
    OK,
    /** The submitter's epoch has been replaced. Terminal for that epoch. */
    STALE_EPOCH,
    NOT_FOUND,
    ALREADY_EXISTS,
    INVALID,
    /** The cluster cannot do this now; the same command may succeed later. */
    UNAVAILABLE,
    /** The brokers do not have the memory for it. */
    INSUFFICIENT_CAPACITY,
    /** The leader did not append the command, because it was computed from a replaced state. */
    CONFLICT
  }

  /** The outcome of one item of a command. */
  public record Item(Status status, String message) {}
}
