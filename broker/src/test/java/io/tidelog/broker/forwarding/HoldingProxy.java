package io.tidelog.broker.forwarding;

import io.tidelog.common.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/** A network between two nodes that delivers a chosen request late. */
final class HoldingProxy implements AutoCloseable {
  /** {@code reaction} completes with the receiver's next response or its close. */
  record HeldRequest(
      Socket sender, Socket receiver, byte[] bytes, CompletableFuture<Void> reaction) {
    void resetSender() throws IOException {
      sender.setSoLinger(true, 0);
      sender.close();
    }

    /** Returns once the receiver has answered the request or closed its tunnel. */
    void deliverRequest() {
      try {
        receiver.getOutputStream().write(bytes);
      } catch (IOException _) {
        reaction.complete(null);
      }
      reaction.join();
    }
  }

  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final BlockingQueue<HeldRequest> heldRequests = new LinkedBlockingQueue<>();
  private final AtomicBoolean holding = new AtomicBoolean();
  private final String marker;
  volatile boolean refusesConnections;

  HoldingProxy(Address target, String marker) throws IOException {
    this.marker = marker;
    Thread.ofPlatform().daemon().start(() -> acceptConnections(target));
  }

  Address getAddress() {
    return new Address("127.0.0.1", server.getLocalPort());
  }

  /** Holds the next request that contains the marker, and all that follows on its connection. */
  void holdNextRequest() {
    holding.set(true);
  }

  HeldRequest takeHeldRequest() throws InterruptedException {
    return heldRequests.take();
  }

  @Override
  public void close() throws IOException {
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnections(Address target) {
    try {
      while (true) {
        Socket sender = server.accept();
        if (refusesConnections) {
          sender.close();
        } else {
          startCopying(sender, new Socket(target.host(), target.port()));
        }
      }
    } catch (IOException _) {
      // The proxy has closed.
    }
  }

  private void startCopying(Socket sender, Socket receiver) throws IOException {
    sockets.addAll(List.of(sender, receiver));
    sender.setTcpNoDelay(true);
    receiver.setTcpNoDelay(true);
    var held = new CompletableFuture<HeldRequest>();
    Thread.ofPlatform().daemon().start(() -> copyRequests(sender, receiver, held));
    Thread.ofPlatform().daemon().start(() -> copyResponses(sender, receiver, held));
  }

  private void copyRequests(Socket sender, Socket receiver, CompletableFuture<HeldRequest> held) {
    var buffer = new byte[1 << 16];
    try {
      for (int count; (count = sender.getInputStream().read(buffer)) > 0; ) {
        if (new String(buffer, 0, count, StandardCharsets.ISO_8859_1).contains(marker)
            && holding.getAndSet(false)) {
          held.complete(
              new HeldRequest(
                  sender, receiver, Arrays.copyOf(buffer, count), new CompletableFuture<>()));
          heldRequests.add(held.join());
          return;
        }
        receiver.getOutputStream().write(buffer, 0, count);
      }
      receiver.close();
    } catch (IOException _) {
      // One end has closed.
    }
  }

  private static void copyResponses(
      Socket sender, Socket receiver, CompletableFuture<HeldRequest> held) {
    var buffer = new byte[1 << 16];
    try (sender) {
      for (int count; (count = receiver.getInputStream().read(buffer)) > 0; ) {

        if (held.isDone()) {
          held.join().reaction().complete(null);
          return;
        }
        sender.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException _) {
      // One end has closed.
    }
    var _ = held.thenAccept(request -> request.reaction().complete(null));
  }
}
