# unlisted-13: a volume service accepted injected faults by default

**State:** fixed.
**Test:** `NodeConfiguratorTest.onlyALocalClusterEnablesTheVolumeEmulationByItself`, `HelmChartTest`

**Found by** the comparison of the documents with the code. A service that was started by hand ran the emulator, whose RPC lets any holder of the cluster's secret tear writes and destroy volumes.

**Cause.** `volume.emulation.enabled` defaulted to `true`, so that local clusters needed no setting. Only the units and the chart turned it off.

**Fix.** The default is `false`. A local cluster and the chart's stand-ins set it for their own services.
At first the units and the chart no longer set it to `false`. That was wrong: with them, a service that was rolled back to 0.4.0 would have run the emulator. They set it again.

**Cost.** A service that was started by hand without the setting now allocates each new volume in full.
