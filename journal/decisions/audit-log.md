# The audit log

**Problem.** An operator set `retention.ms=168` for 168 hours, and no log named the topic, the principal or the time. The log has to cover every
administrative change, including those of commands that do not exist yet, survive elections, stay bounded, and hold no secret.

| Question | Options | Choice |
|---|---|---|
| Where to record | Each Kafka handler and command; the Kafka listener; the controller leader | The leader, where all of them pass. The listener sees neither the command line nor the old values, and a handler can be forgotten. `ChangeDescriber` has no default case, so a new command does not compile without a description |
| Who computes the text | The state machine, or the leader before it appends | The leader. A defect in a transition rolls its command back, and a stored command must keep its effect in later releases. The leader describes a command after its admission, when no earlier command on the same resources is pending |
| Where to store | An internal topic; a file on each controller; the replicated state | The state. A topic needs brokers and the bucket, which are down when the log is wanted, and its retention can be changed too. A file misses what a controller learns from a snapshot |
| Atomicity | A second command after the first; one command that wraps it | The wrapper `Audited`. With two commands, an election loses the event. Two remain for `confirm-time`, `finish-upgrade` and commands of over 3.5 MiB |
| The actor | A field in each command; a second RPC method | The method. Commands that name no actor are still recorded, as automatic, with the peer's address |

Groups' offsets and log levels change without a command. `RequestAuditor` wraps every API that it does not know to be reading, a client's or the
controller's, and reports afterwards. Those events have no old value. A reset of offsets is the same request as the commit of a consumer that assigns its own
partitions. The first version took the default client id of Java's admin client as the sign of a reset, and was wrong: the load generator commits through
that client, so a run on separate machines sent 4.7 million events through the leader, and wrote 1.1 GB of its log in 8 minutes. A commit now counts only
after its connection has described a group, and a broker lists at most 256 such events and one a second.

**Bounds.** Three categories have separate limits. A broker merges equal refusals and sends at most 17 rows in 3 s, whatever the flood.
The first version evicted a category's oldest row. That was wrong for Kafka Streams, which deletes records of its repartition topics every 30 s with
an admin client: by calculation, 100 partitions would have evicted every other change within about two hours. Those purges are now automatic, and a full
category evicts from the principal and action with the most rows.

**Secrets.** Values are shown only for entry formats that the describer knows. A refused user name is stored only if that user exists, because users type passwords into that field.

**Rotation.** A local node's JVM and watchdog append to `node.log` too, so a rename would leave crash output in a file that is later deleted. The node copies and truncates instead.
