# witness-2: a retention of `6M` was read as six minutes

**Found by** reading, in the independent test of isolation, and reproduced by a later one. An operator who meant six months would lose records after six minutes.

**Cause.** Units ignore letter case, and `m` was an undocumented synonym of `min`.

**Fix.** A duration after which records, offsets or producer state are deleted refuses `M`, and a topic default also `m`. The error names `min` and `d`.
Timeouts keep the synonym. The other units have one meaning, and sizes already refused `M` and `G`.

**Cost.** A file with, for example, `offsets.retention.minutes=30M` needs `30min` before the upgrade. Both releases accept that.

**Test.** `QuantitiesTest.refusesAmbiguousInexactAndMismatchedValues`, and `findings/witness/upper_case_unit_shortens_retention.py`.
