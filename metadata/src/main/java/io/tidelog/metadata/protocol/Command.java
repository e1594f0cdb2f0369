package io.tidelog.metadata.protocol;

/** A change to the controller's state. Every command is bounded in size and safe to repeat. */
public sealed interface Command
    permits BrokerCommand, TopicCommand, OperatorCommand, SupervisorCommand, HistoryCommand {}
