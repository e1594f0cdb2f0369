package io.tidelog.cli.watchdog;

import static io.tidelog.cloud.blocking.NativeLibrary.LIBC;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cloud.blocking.NativeLibrary;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A child process that shares the broker's address space. Linux frees the memory of an exiting
 * process before it closes its sockets, which hides a crash from controllers and clients for 50 to
 * 200 ms per GiB. With this child, the memory is freed afterwards. See
 * journal/decisions/takeover-time.md.
 *
 * <p>The child runs no Java code. It blocks in one read of a socket whose peer only the broker has,
 * and exits when that peer is closed. No promise depends on it.
 */
public final class AddressSpaceHolder {
  private static final Logger LOGGER = LoggerFactory.getLogger(AddressSpaceHolder.class);

  // The values are those of Linux on x86-64 and AArch64.
  private static final int CLONE_VM = 0x100;
  private static final int SIG_SETMASK = 2;
  private static final int SIGNAL_SET_BYTES = 128;
  private static final int AF_UNIX = 1;
  private static final int SOCK_STREAM_CLOEXEC = 0x80001;
  private static final long SYS_CLOSE_RANGE = 436;
  private static final long CLOSE_RANGE_UNSHARE = 2;
  private static final int IONBF = 2;
  private static final int O_RDONLY = 0;
  private static final int STACK_BYTES = 64 << 10;
  private static final int STACK_ALIGNMENT_BYTES = 16;

  /**
   * SIGILL, SIGTRAP, SIGBUS, SIGFPE and SIGSEGV. Compiled Java code raises them, as for a null
   * check, and the kernel kills a process whose thread has blocked the one that it raises.
   */
  private static final List<Integer> SYNCHRONOUS_SIGNALS = List.of(4, 5, 7, 8, 11);

  private AddressSpaceHolder() {}

  /** Must precede the first socket and volume, since the child gets a copy of every descriptor. */
  public static void startProcess() {
    var finished = new CompletableFuture<Void>();
    Thread.ofPlatform().name("address-space").daemon().start(() -> runParentThread(finished));
    try {
      finished.join();
    } catch (CompletionException e) {
      LOGGER.warn(
          "Cannot apply fast.exit.enabled, so a crash is noticed later: {}", e.getMessage());
    }
  }

  /** This thread gets its own descriptor table, so it must not open or read the JVM's files. */
  private static void runParentThread(CompletableFuture<Void> finished) {
    try {
      cloneProcess();
    } catch (IOException e) {
      finished.completeExceptionally(e);
    } finally {
      finished.complete(null);
    }
    // The child uses this thread's thread-local storage.
    while (true) {
      LockSupport.park();
    }
  }

  private static void cloneProcess() throws IOException {
    MemorySegment sockets = Arena.global().allocate(JAVA_INT, 2);
    callLibc("socketpair", AF_UNIX, SOCK_STREAM_CLOEXEC, 0, sockets);
    int reader = sockets.getAtIndex(JAVA_INT, 0);
    // clone(2) passes one argument, so the child calls fgetc on a stream that needs no allocation.
    MemorySegment stream =
        MemorySegment.ofAddress(LIBC.callFunction("fdopen", JAVA_LONG, reader, "r").value());
    callLibc("setvbuf", stream, MemorySegment.NULL, IONBF, 0L);
    MemorySegment previousMask = blockAsynchronousSignals();
    int pid;
    try {
      pid = startChild(stream, sockets.getAtIndex(JAVA_INT, 1));
    } finally {
      callLibc("pthread_sigmask", SIG_SETMASK, previousMask, MemorySegment.NULL);
    }
    // A child that is stopped with the broker's process group would never exit.
    callLibc("setpgid", pid, pid);
  }

  /**
   * Returns the previous mask. The child inherits the new one, so that a signal that is meant for
   * the broker runs none of the JVM's handlers there.
   */
  private static MemorySegment blockAsynchronousSignals() throws IOException {
    MemorySegment mask = Arena.global().allocate(SIGNAL_SET_BYTES, Long.BYTES);
    callLibc("sigfillset", mask);
    for (int signal : SYNCHRONOUS_SIGNALS) {
      callLibc("sigdelset", mask, signal);
    }
    MemorySegment previousMask = Arena.global().allocate(SIGNAL_SET_BYTES, Long.BYTES);
    callLibc("pthread_sigmask", SIG_SETMASK, mask, previousMask);
    return previousMask;
  }

  /** The child outlives the broker briefly, and must not keep its working directory in use. */
  private static int startChild(MemorySegment stream, long peer) throws IOException {
    MemorySegment function = Linker.nativeLinker().defaultLookup().findOrThrow("fgetc_unlocked");
    MemorySegment stack = Arena.global().allocate(STACK_BYTES, STACK_ALIGNMENT_BYTES);
    // The other threads keep the peer, and the child never has a copy of it.
    callLibc("syscall", SYS_CLOSE_RANGE, peer, peer, CLOSE_RANGE_UNSHARE);
    int directory = callLibc("open", ".", O_RDONLY);
    try {
      callLibc("chdir", "/");
      return callLibc("clone", function, stack.asSlice(STACK_BYTES), CLONE_VM, stream);
    } finally {
      callLibc("fchdir", directory);
      callLibc("close", directory);
    }
  }

  @CanIgnoreReturnValue
  private static int callLibc(String name, Object... arguments) throws IOException {
    NativeLibrary.Result result = LIBC.callFunction(name, JAVA_INT, arguments);
    if (result.value() < 0) {
      throw new IOException(name + " failed: " + NativeLibrary.describeErrno(result.errno()));
    }
    return (int) result.value();
  }
}
