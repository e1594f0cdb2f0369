package io.tidelog.cloud.service;

import io.netty.buffer.ByteBuf;
import io.tidelog.common.Scheduler;
import io.tidelog.emulator.volume.model.EmulatedVolumeService;
import io.tidelog.volumeservice.VolumeState;
import io.tidelog.volumeservice.VolumeStorage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/** One node of a {@link FakeVolumeService}: a process that can fail, and its disk. */
public final class FakeVolumeNode {
  /** The contents of a node's disk at one time. */
  public record DiskImage(
      List<VolumeState> states, Map<String, Map<Long, byte[]>> blocksByVolumeId) {
    public static final DiskImage EMPTY = new DiskImage(List.of(), Map.of());
  }

  private final String idPrefix;
  private final Scheduler scheduler;
  private final MemoryVolumeStorage storage;
  private final BiFunction<VolumeStorage, List<VolumeState>, EmulatedVolumeService> serviceFactory;
  private ServiceProcess process;
  private long firstUnreadablePosition = Long.MAX_VALUE;

  FakeVolumeNode(
      int nodeIndex,
      Scheduler scheduler,
      MemoryVolumeStorage storage,
      BiFunction<VolumeStorage, List<VolumeState>, EmulatedVolumeService> serviceFactory) {
    idPrefix = VolumeRouter.formatIdPrefix(nodeIndex);
    this.scheduler = scheduler;
    this.storage = storage;
    this.serviceFactory = serviceFactory;
    process = new ServiceProcess();
  }

  /** Holds all requests and responses while {@code paused}, as SIGSTOP does. */
  public void setPaused(boolean paused) {
    process.paused = paused;
    List<Runnable> tasks = List.copyOf(process.heldTasks);
    process.heldTasks.clear();
    tasks.forEach(process::runUnlessPaused);
  }

  /** Fails all pending and later requests. The process loses its memory, and the disk stays. */
  public void killProcess() {
    process.killed = true;
    process.failureCallbacks.forEach(Runnable::run);
    setPaused(false);
  }

  /** Kills the process if it is running, and starts a new one on the same disk. */
  public void restartProcess() {
    killProcess();
    process = new ServiceProcess();
  }

  /** Like {@link #restartProcess()}, on a disk with the contents of {@code image}. */
  public void restartProcess(DiskImage image) {
    listStates().forEach(state -> storage.deleteVolume(state.volumeId()));
    image.states().forEach(storage::saveState);
    image
        .blocksByVolumeId()
        .forEach((volumeId, blocks) -> storage.getBlocks(volumeId).putAll(blocks));
    restartProcess();
  }

  /** Makes the disk fail every read of any volume that reaches {@code position}. */
  public void failReadsFrom(long position) {
    firstUnreadablePosition = position;
  }

  public DiskImage captureDisk() {
    List<VolumeState> states = listStates();
    return new DiskImage(
        states,
        states.stream()
            .collect(
                Collectors.toMap(
                    VolumeState::volumeId,
                    state -> new TreeMap<>(storage.getBlocks(state.volumeId())))));
  }

  EmulatedVolumeService getService() {
    return process.service;
  }

  CompletableFuture<VolumeResponse> handleRequest(VolumeRequest request) {
    return process.handleRequest(request);
  }

  private List<VolumeState> listStates() {
    return storage.getStates().stream()
        .filter(state -> state.volumeId().startsWith(idPrefix))
        .toList();
  }

  private void failRequest(CompletableFuture<VolumeResponse> result) {
    scheduler.scheduleMs(
        1,
        () ->
            result.completeExceptionally(new IOException("The node of " + idPrefix + "* is down")));
  }

  /** One run of the service. It loses access to the disk when it is killed. */
  private final class ServiceProcess implements VolumeStorage {
    final Set<Runnable> failureCallbacks = new LinkedHashSet<>();
    final List<Runnable> heldTasks = new ArrayList<>();
    final EmulatedVolumeService service = serviceFactory.apply(this, listStates());
    boolean paused;
    boolean killed;

    CompletableFuture<VolumeResponse> handleRequest(VolumeRequest request) {
      var result = new CompletableFuture<VolumeResponse>();
      runUnlessPaused(() -> executeRequest(request, result));
      return result;
    }

    private void executeRequest(VolumeRequest request, CompletableFuture<VolumeResponse> result) {
      if (killed) {
        request.releaseData();
        failRequest(result);
        return;
      }
      Runnable onKill = () -> failRequest(result);
      failureCallbacks.add(onKill);
      var _ = result.whenComplete((_, _) -> failureCallbacks.remove(onKill));
      var _ =
          service
              .handleRequest(request)
              .thenAccept(response -> runUnlessPaused(() -> sendResponse(response, result)));
    }

    private void sendResponse(VolumeResponse response, CompletableFuture<VolumeResponse> result) {
      if (killed || !result.complete(response)) {
        response.releaseData();
      }
    }

    void runUnlessPaused(Runnable task) {
      if (paused) {
        heldTasks.add(task);
      } else {
        task.run();
      }
    }

    @Override
    public void saveState(VolumeState state) {
      if (!killed) {
        storage.saveState(state);
      }
    }

    @Override
    public void deleteVolume(String volumeId) {
      if (!killed) {
        storage.deleteVolume(volumeId);
      }
    }

    @Override
    public CompletableFuture<Void> writeBlocks(String volumeId, long position, ByteBuf data) {
      return killed
          ? CompletableFuture.completedFuture(null)
          : storage.writeBlocks(volumeId, position, data);
    }

    @Override
    public CompletableFuture<ByteBuf> readBlocks(String volumeId, long position, int sizeBytes) {
      return position + sizeBytes > firstUnreadablePosition
          ? CompletableFuture.failedFuture(new IOException("Input/output error"))
          : storage.readBlocks(volumeId, position, sizeBytes);
    }
  }
}
