# design-4: librdkafka 3.0.0 counted as older than 2.17

**State:** fixed.
**Test:** `ClientProfileTest.assignsTraitsBySoftwareNameAndVersion`

**Found by** the design review of 0.3.0. One of three patterns for that library's version missed the plain name. `ClientLibraries` now parses the numbers once.
