package io.tidelog.metadata.protocol;

import java.util.UUID;

/**
 * The state from which a {@link ConditionalCommand} was computed. The leader checks it before it
 * appends the command, and it has no influence on the command's effect.
 *
 * @param baseVersion the command is refused if one of its resources has changed after this state
 *     version; 0 disables the check
 * @param brokerEpoch the command is refused if this registration has been fenced or replaced; 0
 *     disables the check
 * @param requestId with a baseVersion, a repetition gets the first result and is not applied again
 */
public record Precondition(long baseVersion, long brokerEpoch, UUID requestId) {
  public static final Precondition NONE = new Precondition(0, 0, new UUID(0, 0));

  /** Creates a precondition with a random requestId. */
  public Precondition(long baseVersion, long brokerEpoch) {
    this(baseVersion, brokerEpoch, UUID.randomUUID());
  }
}
