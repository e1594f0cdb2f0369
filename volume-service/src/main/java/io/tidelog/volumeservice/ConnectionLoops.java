package io.tidelog.volumeservice;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.tidelog.cloud.blocking.ShortTimeSlice;
import io.tidelog.common.Scheduler;
import io.tidelog.rpc.EventLoopScheduler;
import io.tidelog.rpc.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The event loops of the volume service, enough for each busy connection to have its own. A task
 * runs on the loop that scheduled it, so a write is received, stored and answered without waking
 * another thread (journal/decisions/volume-service.md). One lock serializes the tasks of all loops.
 */
final class ConnectionLoops implements Scheduler, AutoCloseable {
  private record Loop(EventLoop eventLoop, Scheduler scheduler) {}

  private static final int LOOP_COUNT = 32;

  private final EventLoopGroup group =
      Transport.createGroup(
          ShortTimeSlice.wrapFactory(new DefaultThreadFactory("volume-service", true)), LOOP_COUNT);
  private final List<Loop> loops = new ArrayList<>();

  @SuppressWarnings("ThreadLocalUsage") // The loops' threads end with this object.
  private final ThreadLocal<Loop> loopOfThread = ThreadLocal.withInitial(this::findLoopOfThread);

  ConnectionLoops(Object lock) {
    for (EventExecutor executor : group) {
      var eventLoop = (EventLoop) executor;
      loops.add(new Loop(eventLoop, new EventLoopScheduler(eventLoop, lock)));
    }
  }

  EventLoopGroup getGroup() {
    return group;
  }

  /**
   * Returns the calling thread's loop, whose tasks run without the lock, or null if it is none or
   * would reject them.
   */
  @Nullable Executor findCurrentLoop() {
    EventLoop eventLoop = selectLoop().eventLoop();
    return eventLoop.inEventLoop() && !eventLoop.isShuttingDown() ? eventLoop : null;
  }

  @Override
  public long getTimeNs() {
    return loops.getFirst().scheduler().getTimeNs();
  }

  @Override
  public long getWallTimeMs() {
    return loops.getFirst().scheduler().getWallTimeMs();
  }

  @Override
  public void execute(Runnable task) {
    selectLoop().scheduler().execute(task);
  }

  @Override
  public Timer scheduleNs(long delayNs, Runnable task) {
    return selectLoop().scheduler().scheduleNs(delayNs, task);
  }

  @Override
  public void close() {
    Transport.closeGroup(group);
  }

  private Loop selectLoop() {
    return loopOfThread.get();
  }

  private Loop findLoopOfThread() {
    return loops.stream()
        .filter(loop -> loop.eventLoop().inEventLoop())
        .findAny()
        .orElse(loops.getFirst());
  }
}
