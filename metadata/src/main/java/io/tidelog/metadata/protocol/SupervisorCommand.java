package io.tidelog.metadata.protocol;

/** Decisions of the controller leader. */
public sealed interface SupervisorCommand extends Command {
  /** Moves a registration to FENCED and revokes every WAL that it holds. */
  record FenceBroker(int brokerId, long brokerEpoch) implements SupervisorCommand {}
}
