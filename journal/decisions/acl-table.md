# ACLs are one sorted array

**Problem.** ACLs were key-value entries, which share 4 MiB. An import stopped at 37,412, and the full store then refused a DENY ACL (reports-7).
Each change sent all entries to every broker, whose next request rebuilt Kafka's `StandardAuthorizer`, possibly on a network thread. The goal was 200,000.

| Option | Outcome |
|---|---|
| Raise the limit | Not built. Each change would send 22 MB to every broker, and stall it for the load below |
| Send changes, and apply them to `StandardAuthorizer` | Not built. It is a second copy, its first load remains, and a check reads every ACL of the resource |
| One immutable sorted array, in the controller and in the view, with our own authorizer | Chosen. The view is the index, so a change is atomic and nothing is rebuilt |

The times are the ranges of three runs with 200,000 ACLs, in one JVM on a shared machine. They show only the order of magnitude.

| | `StandardAuthorizer` | `AclSet` |
|---|---|---|
| Load all | 470 to 850 ms | 19 to 174 ms |
| One check, with 10 ACLs on each topic | 38 to 42 µs | 6 to 7 µs |
| One check, with all ACLs on one topic, as with a principal for each vehicle | 61 to 80 ms | 2 to 3 µs |
| Add one ACL | Not measured | 0.05 to 0.2 ms |
| Encode all, 11 MB, for a broker that joins | | 80 to 130 ms, so not on the controller's thread |

The price is our own implementation of Kafka's rules. `AclAuthorizerTest` compares 120,000 random decisions and filters with Kafka's.

**Wrong guesses.**
- A scan seemed fast enough for InitProducerId's check for any writable topic. It took 10 to 26 ms (Kafka's takes 53 to 74), so the set now builds an index by principal on demand.
- Deletions seemed to need no space. A filter can match more than the 4 MiB of a command, so a deletion takes several, with the DENY ACLs last.
- The list of an abandoned WAL's partitions could take the space that was reserved for revocations. An existing test showed it.

**The reserve is finite.** All ACLs travel in one RPC message, so unlimited DENY ACLs could keep every broker from starting. 8 MiB holds 65,000 of 80 characters.

**Upgrade.** The transition that reaches feature level 2 moves the entries into the table. It refuses later commands with ACL entries as a conflict, so
that the broker computes them again; a deletion would otherwise succeed without effect.
