package io.tidelog.tools.harness;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cloud.blocking.NativeLibrary;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * A TUN device that drops some of the packets that are routed to it, and returns the others to the
 * kernel after a delay. It replaces netem, which the kernels of many virtual machines lack. It
 * exists until the process ends.
 */
final class LossyDevice {
  private static final long MTU_BYTES = 1500;

  private static final int O_RDWR = 2;
  private static final long TUNSETIFF = 0x400454ca;
  private static final short IFF_TUN = 1;
  private static final short IFF_NO_PI = 0x1000;
  private static final long IFREQ_SIZE_BYTES = 40;
  private static final long IFREQ_FLAGS_OFFSET = 16;

  private LossyDevice() {}

  /** Creates the device in the network namespace of this process. */
  static void createDevice(String name, double lossProbability, long delayMs) {
    int descriptor = (int) callLibc("open", JAVA_INT, "/dev/net/tun", O_RDWR);
    MemorySegment request = Arena.ofAuto().allocate(IFREQ_SIZE_BYTES, Long.BYTES);
    request.setString(0, name);
    request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, (short) (IFF_TUN | IFF_NO_PI));
    callLibc("ioctl", JAVA_INT, descriptor, TUNSETIFF, request);
    Thread.ofPlatform()
        .daemon()
        .name(name)
        .start(() -> forwardPackets(descriptor, lossProbability, delayMs));
  }

  private static void forwardPackets(int descriptor, double lossProbability, long delayMs) {
    ScheduledExecutorService writer =
        Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
    while (true) {
      MemorySegment packet = Arena.ofAuto().allocate(MTU_BYTES);
      long sizeBytes = callLibc("read", JAVA_LONG, descriptor, packet, MTU_BYTES);
      if (ThreadLocalRandom.current().nextDouble() >= lossProbability) {
        var _ =
            writer.schedule(
                () -> callLibc("write", JAVA_LONG, descriptor, packet, sizeBytes),
                delayMs,
                TimeUnit.MILLISECONDS);
      }
    }
  }

  @CanIgnoreReturnValue
  private static long callLibc(String name, ValueLayout returnLayout, Object... arguments) {
    NativeLibrary.Result result = NativeLibrary.LIBC.callFunction(name, returnLayout, arguments);
    if (result.value() < 0) {
      throw new OperationException(
          name + " of /dev/net/tun failed: " + NativeLibrary.describeErrno(result.errno()));
    }
    return result.value();
  }
}
