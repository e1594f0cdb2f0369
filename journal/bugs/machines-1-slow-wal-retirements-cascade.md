# Retirements of slow WALs cascade in a fleet near its links' limits

**State:** fixed.

**Test:** `SaturatedFleetTest`

**Found by** [30 brokers on separate machines](../runs/separate-machines-0.4.0.md). Nothing was lost. Stock clients paused for up to 5.5 s.

**Cause.** A WAL whose link or broker machine is saturated has the symptom `SLOW_VOLUME`. Its retirement moves the broker's whole load to the others, whose links are
nearly as full. `DegradationManager` told saturation from a fault only within 20 s of its own increase of a weight.

**Fix.** A slow WAL gets a successor or loses half its load, within a limit for the whole fleet. See [the decision](../decisions/bounded-shedding.md).
