package io.tidelog.cloud.device;

import static io.tidelog.cloud.blocking.NativeLibrary.LIBC;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cloud.blocking.BlockingDevice;
import io.tidelog.cloud.blocking.NativeLibrary;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** The system calls on one block device, opened with O_DIRECT, O_DSYNC and O_EXCL. Thread-safe. */
class DeviceFile implements BlockingDevice {
  private static final int O_RDWR = 0x2;
  private static final int O_EXCL = 0x80;
  private static final int O_DSYNC = 0x1000;
  private static final int O_CLOEXEC = 0x80000;
  private static final int O_DIRECT =
      "aarch64".equals(System.getProperty("os.arch")) ? 0x10000 : 0x4000;
  private static final long BLKGETSIZE64 = 0x80081272L;

  private static final int ENOENT = 2;
  private static final int ENXIO = 6;
  private static final int EBUSY = 16;
  private static final int ENODEV = 19;
  private static final int EBADE = 52;

  private final String path;
  private final int descriptor;

  DeviceFile(String path) {
    this.path = path;
    NativeLibrary.Result result =
        LIBC.callFunction("open", JAVA_INT, path, O_RDWR | O_EXCL | O_DSYNC | O_CLOEXEC | O_DIRECT);
    if (result.value() < 0) {
      throw createError(
          classifyErrno(result.errno()), "open", NativeLibrary.describeErrno(result.errno()));
    }
    descriptor = (int) result.value();
  }

  /** Returns 0 once the device has been removed from this host. */
  @Override
  public long getCapacityBytes() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment sizeBytes = arena.allocate(JAVA_LONG);
      return callIoctl(BLKGETSIZE64, sizeBytes).value() < 0 ? 0 : sizeBytes.get(JAVA_LONG, 0);
    }
  }

  @Override
  public void writeBytes(long position, MemorySegment buffer) {
    transferBytes("pwrite", position, buffer);
  }

  @Override
  public void readBytes(long position, MemorySegment buffer) {
    transferBytes("pread", position, buffer);
  }

  @Override
  public void close() {
    LIBC.callFunction("close", JAVA_INT, descriptor);
  }

  NativeLibrary.Result callIoctl(long request, MemorySegment argument) {
    return LIBC.callFunction("ioctl", JAVA_INT, descriptor, request, argument);
  }

  @CanIgnoreReturnValue
  long checkResult(String operation, NativeLibrary.Result result) {
    if (result.value() < 0) {
      throw createError(
          getCapacityBytes() == 0 ? Kind.NOT_ATTACHED : classifyErrno(result.errno()),
          operation,
          NativeLibrary.describeErrno(result.errno()));
    }
    return result.value();
  }

  final VolumeException createError(Kind kind, String operation, String cause) {
    return new VolumeException(kind, "%s on %s failed: %s".formatted(operation, path, cause));
  }

  private void transferBytes(String name, long position, MemorySegment buffer) {
    long sizeBytes =
        checkResult(
            name,
            LIBC.callFunction(name, JAVA_LONG, descriptor, buffer, buffer.byteSize(), position));
    if (sizeBytes != buffer.byteSize()) {
      throw createError(
          getCapacityBytes() == 0 ? Kind.NOT_ATTACHED : Kind.UNAVAILABLE,
          name,
          "%d of %d bytes at position=%d".formatted(sizeBytes, buffer.byteSize(), position));
    }
  }

  private static Kind classifyErrno(int errno) {
    return switch (errno) {
      case ENOENT, ENXIO, ENODEV -> Kind.NOT_ATTACHED;
      case EBUSY -> Kind.LOCKED;
      case EBADE -> Kind.RESERVATION_CONFLICT;
      default -> Kind.UNAVAILABLE;
    };
  }
}
