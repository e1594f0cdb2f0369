package io.tidelog.broker.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidelog.common.settings.Settings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The paced event loops of the Kafka listener. A few connections cost the least CPU on the first
 * loop, where they share the log's state in one core's cache. Many connections mean many small
 * requests, whose system calls need more than one core. Thread-safe.
 */
public final class NetworkLoops extends MultiThreadIoEventLoopGroup {
  private record Loop(EventLoop eventLoop, AtomicInteger channelCount) {}

  private final List<Loop> loops = new ArrayList<>();
  private final int firstLoopChannelCount;

  public NetworkLoops(Settings settings, Pacer pacer) {
    super(
        settings.getValue(ListenerSettings.NETWORK_THREADS),
        new DefaultThreadFactory("network", true),
        PacedIoHandler.createFactory(pacer));
    firstLoopChannelCount = settings.getValue(ListenerSettings.FIRST_THREAD_CONNECTIONS);
    forEach(executor -> loops.add(new Loop((EventLoop) executor, new AtomicInteger())));
  }

  public EventLoop getFirstLoop() {
    return loops.getFirst().eventLoop();
  }

  @Override
  public ChannelFuture register(Channel channel) {
    Loop loop =
        loops.getFirst().channelCount().get() < firstLoopChannelCount
            ? loops.getFirst()
            : loops.stream()
                .min(Comparator.comparingInt(candidate -> candidate.channelCount().get()))
                .orElseThrow();
    loop.channelCount().incrementAndGet();
    ChannelFuture registration = loop.eventLoop().register(channel);
    channel.closeFuture().addListener(_ -> loop.channelCount().decrementAndGet());
    return registration;
  }
}
