# guards-12: max.connections.per.ip=0 locked out all clients

**Found by** the independent test of limits. IncrementalAlterConfigs accepted the value without overrides. Every new connection
was then closed, also after a restart, so no client could undo it.

**Cause.** `BrokerConfigStore` validated each key alone.

**Fix.** A change after which the resource has the limit 0 and no overrides, own or inherited, gets `INVALID_REQUEST`, as in Kafka.
That check repairs no cluster and misses concurrent changes, so `KafkaConnectionLimiter` also ignores such a stored limit, and
applies the node's own setting.

**Cost.** A cluster that has stored the limit refuses other changes of that resource until the limit is deleted or gets overrides.
`max.connections=1` stays valid: its one connection can undo it, and so can the first client after a restart.

**Tests.** `ListenerGuardsTest.refusesAConnectionLimitOfZeroWithoutOverrides` and `KafkaConnectionLimiterTest`.
