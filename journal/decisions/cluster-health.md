# One list of problems

## Problem

The console, `status --check` and the alert rules each had their own idea of health. With the object store down and the
WALs full, the console said "healthy" and drew the failed uploads as a higher PUT rate.

## Options

| Option | Outcome |
|---|---|
| The controller leader computes the list | Not built. It cannot report that there is no leader, which is when the list matters most |
| A background check on every controller, exported on `/metrics` | Not built. Three controllers that list the bucket every 10 s make 26,000 requests a day, read or not |
| One function of a sample, which whoever asks takes | Chosen. The alerts scrape it on a path of its own |

A single sample has no history, so "uploads keep failing" is a gauge of consecutive failures on the broker. Conditions
that are problems only after minutes, such as a WAL without a standby, remain Prometheus rules.

An operator's machine may reach only the controllers. A remote `status` therefore does not count a silent broker as a
problem until the leader does, and says that it could not check that broker.

## What the screenshots found

"Brokers whose uploads keep failing: 0" named broker 0 and read as a count. The tests had passed.

## The HTTP server

The JDK's server has only a total connection limit, so 260 idle connections made `/health` unreachable. A limit per
address would fail behind a proxy. The server now runs on Netty, and closes the oldest connection of the address that
has the most. RPC uses the same rule for connections that have not authenticated.

## Triggering every kind of problem

`WAL_CORRUPT` first required an unavailable partition. A test that damaged old records before a takeover showed the flaw: recovery
reads only the end of a WAL, so the partitions got new owners, every upload of that WAL failed, and the cluster was reported healthy.
A first fix combined the broker's event counter with any closed WAL that it held, which would have raised the problem again at each
later takeover. The broker now exports a gauge of the damaged WALs that still exist.
