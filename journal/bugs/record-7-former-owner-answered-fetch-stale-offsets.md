# record-7: a former owner answered Fetch with stale offsets and deleted records

**State:** open. Partly fixed.
**Expected-to-fail test:** `FenceCheckTest.acceptsNoHeartbeatFromBeforeAFetch`

**Found by** the independent check of recorded requests. 30 s after the takeover of a broker that only clients could reach, kcat
read deleted records from it and reported the end at offset 100 instead of 200.

**Cause.** Fetch needed no evidence of ownership, and a broker that cannot read its volume never finds the fence.

**Fix.** `FenceCheck` requires contact with the controller or a recent read of the fence block;
[Architecture](../../docs/internals/architecture.md#a-fetch-request) has the bounds. The controller also answers a fenced broker's heartbeats,
so after any gap they count only with a view that was requested later.

| Rejected option | Reason |
|---|---|
| A fence read for each response | Adds a round trip to the volume to the latency of every tail consumer |
| Only fence reads | A volume outage would stop all consumers, also those that read objects |
| Only the controller | A broker must serve without one |

**What remains.** The evidence is a lease. A Fetch can have stale offsets if it starts within 0.5 s of the last evidence, which is
less than the default time to a takeover, or within 3 s if heartbeats arrive while views do not. ListOffsets always reads the fence.

**Cost.** A broker that has lost both the controllers and its WAL serves no Fetch. Without a controller, it reads the fence up to
four more times a second, and a Fetch after an idle period waits 10 ms.

**Tests.** `IsolatedBrokerTest`, `FenceCheckTest`. The finder's script `former-owner-fetch` gives kcat only the former owner's
address, so kcat now fails to connect. Its replacement `former-owner-refuses-fetch` requires no stale record from that address, and the
right records once kcat has a second one.

## A Fetch that has waited

Clients conclude that a partition has ended from a response without records, which comes after the request's wait of 0.5 s by default. A heartbeat had to be recent at the response,
but a fence read only at the request's start. So that response could rest on a read from before the request, however long it had waited.
Now the read must have begun after the request, or at most 0.5 s before the response (`FenceCheckTest.acceptsNoEarlierFenceReadForAFetchThatHasWaited`).
Without a controller, a response after such a wait can take 10 ms longer.
