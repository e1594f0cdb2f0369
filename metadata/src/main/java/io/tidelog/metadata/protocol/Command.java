package io.tidelog.metadata.protocol;

import io.tidelog.common.codec.Stored;

/** A change to the controller's state. Every command is bounded in size and safe to repeat. */
@Stored("command")
public sealed interface Command
    permits AuditCommand,
        BrokerCommand,
        TopicCommand,
        OperatorCommand,
        SupervisorCommand,
        HistoryCommand,
        LinkCommand {}
