# J58: the `load` profile lacked retention and stock clients

**Found by** the independent review of the tests. Both were removed after consumers lagged by 214 s on 8 cores.

**Fix.** The profile has 8 Java producers, Java consumers and 180 s of retention again. On 32 shared cores,
`--profile load --faults 60 --duration 380` delivered 8,184,026 records through 215 faults, at most 100 s late, without a violation.

Two bounds on cost are unchanged. That of `MaintenanceTest` is the exact number of two polls per broker and second, and that of
`TimestampLookupTest` is the limit of 256 reads in flight. Lower bounds would need changes to the product.
