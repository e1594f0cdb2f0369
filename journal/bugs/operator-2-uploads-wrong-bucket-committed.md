# operator-2: uploads to a wrong bucket were committed

## Finding

The independent test of the operator's tools restarted one broker with another existing bucket. Its upload was committed and
its WAL released, and a consumer then got none of 2,000 records.

## Cause

Nothing tied a bucket to a cluster. The access probe read a key that does not exist, which every bucket passes.

## Fix

The leader writes one marker to each endpoint (`BucketMarkers`, `BucketOwnership`). The key has the cluster id and the
endpoint's index and count, so a reordered or shorter list fails too. `VerifiedObjectStore` wraps the stores of a broker and
of `history verify` and `repair`. It sends a PUT, a deletion or a listing, and passes on "not found", only after it has read
the endpoint's marker.

A bucket of an earlier release has no markers. Until a controller has written one, a broker accepts a bucket that lists a
backup of its cluster, so an upgrade can roll in any order. Startup does not wait for the check, so a broker still starts
during an outage of the store.

These paths give up a copy:

| Path | Evidence that it needs |
|---|---|
| A flush commit trims a WAL, and an empty WAL releases its volume | PUTs to a verified endpoint |
| Merges, compaction, deletion, erasure and orphan scans | The same store |
| A backup releases dead objects and retired mirror volumes | All markers, read before each backup (`admin-5.md`) |
| `abandon-wal`, `open-gate` | "Not found" from storage that has other volumes of the cluster (`admin-6.md`, `recovery-1.md`) |
| A missing spare volume is released, or a missing released volume counts as deleted | "Not found". Neither volume has records |

## Cost

One GET for each endpoint and store in every 10 s with traffic, which delays that request. Uploads now fail while all GETs
do. A server that is replaced behind its URL can still take uploads for 10 s. Before the markers exist, a wrong order of
endpoints is not detected. A copy of the bucket has the markers too: see `bucket-2.md`.

## Test

`WrongBucketTest` with real processes, and `BucketOwnershipTest` for twelve wrong endpoint lists.
