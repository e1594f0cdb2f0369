package io.tidelog.broker.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes an accepted epoll channel without its pipeline. With thousands of connections,
 * each of the pipeline's dozen objects is a cache miss in every request. Netty still handles all
 * that is rare: TLS, a full socket buffer, errors and the close. This is the listener's only use of
 * Netty's transport internals. Confined to the channel's event loop.
 */
final class DirectSocket implements EpollIoHandle {
  private static final AttributeKey<DirectSocket> KEY =
      AttributeKey.valueOf(DirectSocket.class, "socket");

  private final EpollIoHandle channelHandle;
  private final Socket socket;
  private List<Connection> readableConnections;
  private @Nullable Connection connection;

  private DirectSocket(EpollIoHandle channelHandle, List<Connection> readableConnections) {
    this.channelHandle = channelHandle;
    this.socket = (Socket) channelHandle.fd();
    this.readableConnections = readableConnections;
  }

  /**
   * Returns what to register instead of the handle of an accepted channel, or null for any other.
   *
   * @param readableConnections receives the attached connection whenever the socket has bytes
   */
  static @Nullable DirectSocket wrapHandle(IoHandle handle, List<Connection> readableConnections) {
    Channel channel = ((Channel.Unsafe) handle).voidPromise().channel();
    if (channel.parent() == null) {
      return null;
    }
    channel
        .attr(KEY)
        .compareAndSet(null, new DirectSocket((EpollIoHandle) handle, readableConnections));
    DirectSocket direct = channel.attr(KEY).get();
    direct.readableConnections = readableConnections;
    return direct;
  }

  /** Makes {@code connection} read its own socket. Returns null if the channel has no socket. */
  static @Nullable DirectSocket attachConnection(Connection connection) {
    DirectSocket direct = connection.getChannel().attr(KEY).get();
    if (direct != null) {
      direct.connection = connection;
    }
    return direct;
  }

  /** Appends to a direct buffer. After the end of the stream, Netty gets an event of its own. */
  void receiveBytes(ByteBuf buffer) throws IOException {
    // The descriptor of a closed socket may already belong to another.
    if (socket.isOpen()) {
      buffer.writerIndex(
          buffer.writerIndex()
              + Math.max(
                  0,
                  socket.recvAddress(
                      buffer.memoryAddress(), buffer.writerIndex(), buffer.capacity())));
    }
  }

  /** Consumes as much of a direct buffer as the socket accepts. */
  void sendBytes(ByteBuf buffer) throws IOException {
    if (socket.isOpen()) {
      buffer.skipBytes(
          socket.sendAddress(buffer.memoryAddress(), buffer.readerIndex(), buffer.writerIndex()));
    }
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    if (connection != null && ((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN)) {
      readableConnections.add(connection);
    } else {
      channelHandle.handle(registration, event);
    }
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void registered() {
    channelHandle.registered();
  }

  @Override
  public void unregistered() {
    channelHandle.unregistered();
  }

  @Override
  public void close() throws Exception {
    channelHandle.close();
  }
}
