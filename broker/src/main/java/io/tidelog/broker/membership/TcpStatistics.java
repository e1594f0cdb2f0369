package io.tidelog.broker.membership;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.TimeUnit;

/**
 * The kernel's statistics of one connection.
 *
 * @param sendAgeMs the time since data was last sent
 * @param contactAgeMs the time since the peer's last packet
 * @param retransmissionCount the consecutive retransmission timeouts
 */
record TcpStatistics(
    long roundTripMs,
    long unacknowledgedBytes,
    long sendAgeMs,
    long contactAgeMs,
    int retransmissionCount,
    int unansweredProbeCount) {
  /** Throws ChannelException if {@code channel} is closed. */
  static TcpStatistics readStatistics(EpollSocketChannel channel) {
    EpollTcpInfo info = channel.tcpInfo();
    return new TcpStatistics(
        TimeUnit.MICROSECONDS.toMillis(info.rtt()),
        info.unacked() * info.sndMss(),
        info.lastDataSent(),
        Math.min(info.lastAckRecv(), info.lastDataRecv()),
        info.retransmits(),
        info.probes());
  }
}
