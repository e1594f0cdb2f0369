package io.tidelog.cli.watchdog;

import static io.tidelog.cloud.blocking.NativeLibrary.LIBC;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cloud.blocking.NativeLibrary;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** The TCP sockets of the parent process, reached through pidfd_getfd(2). Not thread-safe. */
final class ProcessSockets {
  // The values are those of Linux on x86-64 and AArch64.
  private static final long SYS_PIDFD_OPEN = 434;
  private static final long SYS_PIDFD_GETFD = 438;
  private static final int PR_SET_PDEATHSIG = 1;
  private static final int PR_SET_PTRACER = 0x59616d61;
  private static final long SIGKILL = 9;
  private static final int STDERR_FILENO = 2;
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int SOL_SOCKET = 1;
  private static final int SO_ACCEPTCONN = 30;
  private static final int F_GETFL = 3;
  private static final int O_NONBLOCK = 0x800;
  private static final int ADDRESS_SIZE_BYTES = 128;
  private static final int PORT_OFFSET = 2;
  private static final int NO_PORT = -1;

  /** An address of the family AF_UNSPEC, which is 0. */
  private static final MemorySegment UNSPECIFIED_ADDRESS =
      Arena.global().allocate(ADDRESS_SIZE_BYTES);

  /** Duplicates of the parent's nonblocking listening sockets. */
  static final class Listeners implements AutoCloseable {
    /** Bounds the time until the caller notices that the parent has resumed. */
    private static final int MAX_ACCEPT_COUNT = 256;

    private final Map<Integer, Integer> portsByDescriptor = new HashMap<>();

    /** Resets the connections that the kernel has established and the parent has not accepted. */
    void resetPendingConnections() {
      for (int listener : portsByDescriptor.keySet()) {
        for (int index = 0; index < MAX_ACCEPT_COUNT; index++) {
          int descriptor = callLibc("accept", listener, MemorySegment.NULL, MemorySegment.NULL);
          if (descriptor < 0) {
            break;
          }
          resetConnection(descriptor);
          callLibc("close", descriptor);
        }
      }
    }

    @Override
    public void close() {
      portsByDescriptor.keySet().forEach(descriptor -> callLibc("close", descriptor));
    }
  }

  private final long pid;
  private final long pidDescriptor;

  private ProcessSockets(long pid, long pidDescriptor) {
    this.pid = pid;
    this.pidDescriptor = pidDescriptor;
  }

  /** Lets {@code childPid} attach to this process. Without the Yama module, that needs no call. */
  static void allowAccess(long childPid) {
    callLibc("prctl", PR_SET_PTRACER, childPid, 0L, 0L, 0L);
  }

  /** Also makes the kernel kill this process with its parent, even if this process is stopped. */
  static ProcessSockets attachToParent(long parentPid) throws IOException {
    callLibc("prctl", PR_SET_PDEATHSIG, SIGKILL, 0L, 0L, 0L);
    if (callLibc("getppid") != parentPid) {
      throw new IOException("pid=" + parentPid + " is not the parent process, or has exited");
    }
    NativeLibrary.Result opened =
        LIBC.callFunction("syscall", JAVA_LONG, SYS_PIDFD_OPEN, parentPid, 0L, 0L);
    requireSuccess("pidfd_open", opened);
    var sockets = new ProcessSockets(parentPid, opened.value());
    NativeLibrary.Result duplicate = sockets.duplicateDescriptor(STDERR_FILENO);
    requireSuccess("pidfd_getfd", duplicate);
    callLibc("close", (int) duplicate.value());
    // Links the functions now, so that this does not delay the first reset.
    resetConnection(-1);
    var _ = getLocalPort(-1);
    var _ = isNonblockingListener(-1);
    return sockets;
  }

  Listeners openListeners() throws IOException {
    var listeners = new Listeners();
    for (int parentDescriptor : listDescriptors()) {
      int descriptor = (int) duplicateDescriptor(parentDescriptor).value();
      int port = isNonblockingListener(descriptor) ? getLocalPort(descriptor) : NO_PORT;
      if (port == NO_PORT) {
        callLibc("close", descriptor);
      } else {
        listeners.portsByDescriptor.put(descriptor, port);
      }
    }
    return listeners;
  }

  /** Resets the connections that were accepted from {@code listeners}, and returns their count. */
  int resetConnections(Listeners listeners) throws IOException {
    int connectionCount = 0;
    for (int parentDescriptor : listDescriptors()) {
      int descriptor = (int) duplicateDescriptor(parentDescriptor).value();
      if (listeners.portsByDescriptor.containsValue(getLocalPort(descriptor))
          && !isListener(descriptor)) {
        resetConnection(descriptor);
        connectionCount++;
      }
      callLibc("close", descriptor);
    }
    return connectionCount;
  }

  private int[] listDescriptors() throws IOException {
    try (Stream<Path> links = Files.list(Path.of("/proc/" + pid + "/fd"))) {
      return links.mapToInt(link -> Integer.parseInt(link.getFileName().toString())).toArray();
    }
  }

  /** The value is -1 if the parent has closed the descriptor. Every call on -1 fails with EBADF. */
  private NativeLibrary.Result duplicateDescriptor(long parentDescriptor) {
    return LIBC.callFunction(
        "syscall", JAVA_LONG, SYS_PIDFD_GETFD, pidDescriptor, parentDescriptor, 0L);
  }

  /** Sends a TCP reset, as connect(2) does for AF_UNSPEC. The parent then reads ECONNRESET. */
  private static void resetConnection(int descriptor) {
    callLibc("connect", descriptor, UNSPECIFIED_ADDRESS, ADDRESS_SIZE_BYTES);
  }

  private static boolean isNonblockingListener(int descriptor) {
    return (callLibc("fcntl", descriptor, F_GETFL) & O_NONBLOCK) != 0 && isListener(descriptor);
  }

  private static boolean isListener(int descriptor) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment value = arena.allocate(JAVA_INT);
      MemorySegment size = arena.allocateFrom(JAVA_INT, Integer.BYTES);
      callLibc("getsockopt", descriptor, SOL_SOCKET, SO_ACCEPTCONN, value, size);
      return value.get(JAVA_INT, 0) != 0;
    }
  }

  /** Returns NO_PORT unless {@code descriptor} is an IP socket. */
  private static int getLocalPort(int descriptor) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment address = arena.allocate(ADDRESS_SIZE_BYTES, Long.BYTES);
      callLibc(
          "getsockname", descriptor, address, arena.allocateFrom(JAVA_INT, ADDRESS_SIZE_BYTES));
      short family = address.get(JAVA_SHORT, 0);
      return family == AF_INET || family == AF_INET6
          ? Short.toUnsignedInt(
              address.get(JAVA_SHORT.withOrder(ByteOrder.BIG_ENDIAN), PORT_OFFSET))
          : NO_PORT;
    }
  }

  private static void requireSuccess(String name, NativeLibrary.Result result) throws IOException {
    if (result.value() < 0) {
      throw new IOException(name + " failed: " + NativeLibrary.describeErrno(result.errno()));
    }
  }

  @CanIgnoreReturnValue
  private static int callLibc(String name, Object... arguments) {
    return (int) LIBC.callFunction(name, JAVA_INT, arguments).value();
  }
}
