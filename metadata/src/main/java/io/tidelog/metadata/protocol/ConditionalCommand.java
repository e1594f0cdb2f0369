package io.tidelog.metadata.protocol;

/** An administrative {@link Command} that must not take effect after a later one. */
public interface ConditionalCommand {
  Precondition precondition();

  Command withPrecondition(Precondition newPrecondition);
}
