package io.tidelog.cloud.blocking;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.concurrent.ThreadFactory;

/**
 * Asks Linux for a short time slice for the threads that a commit passes through. From Linux 6.12,
 * such a thread preempts a compiler or an upload when it wakes up, instead of waiting for the end
 * of their slice. Its share of the CPU stays the same, and it needs no privilege. Earlier kernels
 * ignore the request. See journal/decisions/slowest-requests.md.
 */
public final class ShortTimeSlice {
  private record SystemCalls(long setAttributes, long getAttributes) {}

  /** The shortest slice that Linux allows. */
  static final long SLICE_NS = 100_000;

  private static final Map<String, SystemCalls> SYSTEM_CALLS_BY_ARCHITECTURE =
      Map.of("amd64", new SystemCalls(314, 315), "aarch64", new SystemCalls(274, 275));

  // The layout of struct sched_attr.
  private static final long ATTRIBUTES_BYTES = 48;
  private static final long POLICY_OFFSET = 4;
  private static final long FLAGS_OFFSET = 8;
  private static final long NICE_OFFSET = 16;
  private static final long RUNTIME_OFFSET = 24;

  private static final int SCHED_NORMAL = 0;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;
  private static final long CALLING_THREAD = 0;

  /** {@link NativeLibrary#LIBC} links {@code syscall} with the signature of its first caller. */
  private static final NativeLibrary LIBC =
      new NativeLibrary(Linker.nativeLinker().defaultLookup());

  private ShortTimeSlice() {}

  /** Returns a factory whose threads have a short slice. Threads that they start do not. */
  public static ThreadFactory wrapFactory(ThreadFactory factory) {
    return task ->
        factory.newThread(
            () -> {
              requestSlice();
              task.run();
            });
  }

  /** Keeps a priority that the operator has raised. A refusal leaves the default slice. */
  private static void requestSlice() {
    SystemCalls calls = SYSTEM_CALLS_BY_ARCHITECTURE.get(System.getProperty("os.arch"));
    if (calls == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if (callKernel(calls.getAttributes(), attributes, ATTRIBUTES_BYTES) == 0
          && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_NORMAL
          && attributes.get(JAVA_INT, NICE_OFFSET) >= 0) {
        attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, SLICE_NS);
        var _ = callKernel(calls.setAttributes(), attributes, 0);
      }
    }
  }

  private static long callKernel(long number, MemorySegment attributes, long argument) {
    return LIBC.callFunction("syscall", JAVA_LONG, number, CALLING_THREAD, attributes, argument, 0L)
        .value();
  }
}
