# design-5: a refused handoff kept its decoded states until a garbage collection

**State:** fixed.
**Test:** None; only the time at which memory is freed differs.

**Found by** the design review of 0.3.0. After an invalid state, `HandoffReceiver` did not release the request's earlier tails. It now does, as for its other refusals.
