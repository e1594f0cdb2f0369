# operator-11: `status --check` passed while no write succeeded

**Found by** the independent test of the operator's tools. With every broker's volume stalled, 0 of 60 records were acknowledged in 75 s, and all 10 checks exited with 0.

**Cause.** The leader deliberately keeps WALs that all stall, but reported nothing, and a broker's `/health` counted a stalled WAL as open.

**Fix.** Once a stall has lasted 3 s beyond `wal.stall.timeout.ms`, the broker fails `/health`, which is the critical `BROKER_NOT_READY`.
An operator's machine may reach only the controllers, so the leader also lists such brokers as `FLEET_DEGRADED` (`StallReports`).
The 3 s keep a stall that a replacement ends out of the alerts.

**Cost.** A load balancer that checks `/health` stops sending new clients to such a broker, and so to all brokers if all stall.

**Tests.** `DegradationTest.warnsWhileAllWalsStayStalled` and `WriterWalTest.reportsAWalOnlyWhileItStaysStalled`.
