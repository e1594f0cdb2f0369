package io.tidelog.broker.membership;

import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the kernel probe a client connection after each second of silence. Without a response in
 * flight, nothing else distinguishes a cut from an idle client. Not thread-safe.
 */
final class KeepaliveProbe {
  private static final Logger LOG = LoggerFactory.getLogger(KeepaliveProbe.class);

  /** The shortest times and the highest count that Linux accepts. It then closes the connection. */
  private static final Options PROBING_OPTIONS = new Options(1, 1, 127);

  /** The silence after which the first probe has been unanswered for 0.6 s. */
  private static final long TIMEOUT_MS = 1_600;

  /** Exceeds TIMEOUT_MS, so that an idle path whose firewall drops all probes does not count. */
  private static final int MIN_RESPONSIVE_SAMPLE_COUNT = 5;

  private record Options(int idleSeconds, int intervalSeconds, int probeCount) {}

  private final EpollSocketChannel channel;
  private final Options originalOptions;
  private int responsiveSampleCount;
  private boolean overdue;

  /** Starts probing. Throws ChannelException if {@code channel} is closed. */
  KeepaliveProbe(EpollSocketChannel channel) {
    this.channel = channel;
    originalOptions =
        new Options(
            channel.config().getTcpKeepIdle(),
            channel.config().getTcpKeepIntvl(),
            channel.config().getTcpKeepCnt());
    setOptions(PROBING_OPTIONS);
  }

  void recordSample(TcpStatistics statistics) {
    boolean wasOverdue = overdue;
    overdue = statistics.unansweredProbeCount() > 0 && statistics.contactAgeMs() >= TIMEOUT_MS;
    if (!overdue && responsiveSampleCount < MIN_RESPONSIVE_SAMPLE_COUNT) {
      responsiveSampleCount = wasOverdue ? 1 : responsiveSampleCount + 1;
    }
  }

  boolean isOverdue() {
    return overdue;
  }

  /** Returns whether a connection that used to be responsive has stopped answering. */
  boolean hasFailed() {
    return overdue && responsiveSampleCount >= MIN_RESPONSIVE_SAMPLE_COUNT;
  }

  void stopProbing() {
    setOptions(originalOptions);
  }

  /** Runs on the event loop, since a closed channel's descriptor may belong to another socket. */
  private void setOptions(Options options) {
    channel
        .eventLoop()
        .execute(
            () -> {
              try {
                if (channel.isOpen()) {
                  channel
                      .config()
                      .setTcpKeepCnt(options.probeCount())
                      .setTcpKeepIntvl(options.intervalSeconds())
                      .setTcpKeepIdle(options.idleSeconds());
                }
              } catch (ChannelException e) {
                LOG.debug("Cannot set options={} on channel={}", options, channel, e);
              }
            });
  }
}
