package io.tidelog.cloud.service;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.CommitStream;
import io.tidelog.cloud.volume.VolumeContractTest;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.ManualScheduler;
import io.tidelog.emulator.volume.model.VolumeFault;
import java.util.ArrayList;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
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

  @RepeatedTest(40)
  void freezesAStreamOfReorderedWritesAtTheFence(RepetitionInfo repetition) {
    setUpVolume("volume.reservations.enforced", "false");
    CommitStream stream = openStream();
    setFault(VolumeFault.REORDERED_WRITE, "owner", 0.1);
    var commits = new ArrayList<CompletableFuture<Void>>();
    while (commits.size() < 60 + repetition.getCurrentRepetition()) {
      scheduler.runFor(1);
      commits.add(commitBlock(stream, commits.size() + 1));
    }

    awaitResult(writeFence());
    ByteBuf fencedContent = awaitResult(standby.readBlocks(0, 128 * BLOCK_SIZE_BYTES));
    int markerNumber = readMarkerNumber();
    scheduler.runFor(1000);

    assertContent(fencedContent, standby, 0);
    assertTrue(markerNumber > 0);
    for (int number = 1; number <= commits.size(); number++) {
      if (number <= markerNumber) {
        assertContent(createBlocks(1, number), standby, (3L + number) * BLOCK_SIZE_BYTES);
      } else {
        assertFails(Kind.RESERVATION_CONFLICT, commits.get(number - 1));
      }
    }
  }

  @Test
  void endsTheStreamAndReportsAPossibleReversionAfterARestart() {
    setUpVolume();
    service.restartService(service.getStorage().getStates());
    CommitStream stream = openStream();
    awaitResult(commitBlock(stream, 1));
    assertFalse(awaitResult(standby.mayHaveReverted()));

    service.restartService(service.getStorage().getStates());

    assertFails(Kind.UNAVAILABLE, commitBlock(stream, 2));
    assertTrue(awaitResult(standby.mayHaveReverted()));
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
