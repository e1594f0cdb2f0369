package io.tidelog.cloud.service;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeContractTest;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.ManualScheduler;
import io.tidelog.emulator.volume.model.VolumeFault;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FakeVolumeServiceTest extends VolumeContractTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private FakeVolumeService service;

  @Override
  protected VolumeManager startService(Map<String, String> modelSettings) {
    service = new FakeVolumeService(scheduler, new Random(1), modelSettings);
    return service;
  }

  @Override
  protected VolumeHost createHost(String hostId) {
    return service.createHost(hostId);
  }

  @Override
  protected void setFault(VolumeFault fault, String scope, double probability) {
    service.getFaults().setProbability(fault, scope, probability);
  }

  @Override
  protected void destroyVolume(String volumeId) {
    service.destroyVolume(volumeId);
  }

  @Override
  protected <T> T awaitResult(CompletableFuture<T> future) {
    return scheduler.awaitResult(future);
  }

  @Test
  void limitsThroughputInSimulatedTime() {
    setUpVolume("volume.host.bytes.per.second", String.valueOf(10 << 20));
    long startTimeNs = scheduler.getTimeNs();
    awaitResult(
        CompletableFuture.allOf(
            Stream.generate(() -> owner.writeBlocks(0, createBlocks(256, 1)))
                .limit(20)
                .toArray(CompletableFuture<?>[]::new)));
    assertEquals(
        1950, (double) TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs() - startTimeNs), 5);
  }

  @Test
  void appliesWriteOfKilledProcessAfterItsSuccessorOpenedTheVolume() {
    setUpVolume();
    owner.close();
    var process = service.createHost("owner");
    BlockVolume volume = awaitResult(process.openVolume(volumeId));
    process.setPartitioned(true);
    var write = volume.writeBlocks(0, createBlocks(1, 1));
    process.killProcess();
    awaitResult(createHost("owner").openVolume(volumeId));
    process.setPartitioned(false);
    scheduler.runFor(10);
    assertFalse(write.isDone());
    assertContent(createBlocks(1, 1), standby, 0);
  }
}
