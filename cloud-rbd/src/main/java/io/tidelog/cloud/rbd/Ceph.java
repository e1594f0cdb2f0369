package io.tidelog.cloud.rbd;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cloud.blocking.NativeLibrary;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.common.settings.ConfigurationException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.util.function.Consumer;

/** The functions of librbd and librados, which return a negative errno on failure. Thread-safe. */
final class Ceph {
  static final int ENOENT = -2;
  static final int EEXIST = -17;
  static final int EINVAL = -22;
  static final int ERANGE = -34;
  private static final int EBLOCKLISTED = -108;

  private final NativeLibrary library;

  /** The symbols of librados are found through librbd, which links it. */
  Ceph() {
    try {
      library = new NativeLibrary(SymbolLookup.libraryLookup("librbd.so.1", Arena.global()));
    } catch (IllegalArgumentException _) {
      throw new ConfigurationException(
          "volume.backend=rbd needs librbd.so.1 from Ceph 16 or later, which cannot be loaded. Install the package librbd1.");
    }
  }

  @CanIgnoreReturnValue
  static long checkResult(String operation, long result) {
    if (result >= 0) {
      return result;
    }
    Kind kind =
        switch ((int) result) {
          case ENOENT -> Kind.NOT_FOUND;
          case EBLOCKLISTED -> Kind.RESERVATION_CONFLICT;
          default -> Kind.UNAVAILABLE;
        };
    throw new VolumeException(
        kind, operation + " failed: " + NativeLibrary.describeErrno((int) -result));
  }

  int callUnchecked(String name, Object... arguments) {
    return (int) library.callFunction(name, JAVA_INT, arguments).value();
  }

  void callChecked(String name, Object... arguments) {
    checkResult(name, callUnchecked(name, arguments));
  }

  void callTolerating(int toleratedResult, String name, Object... arguments) {
    int result = callUnchecked(name, arguments);
    if (result != toleratedResult) {
      checkResult(name, result);
    }
  }

  void callVoid(String name, Object... arguments) {
    library.callFunction(name, null, arguments);
  }

  /** Calls rbd_read or rbd_write. */
  void transferBytes(String name, MemorySegment image, long position, MemorySegment buffer) {
    long sizeBytes =
        checkResult(
            name,
            library
                .callFunction(name, JAVA_LONG, image, position, buffer.byteSize(), buffer)
                .value());
    if (sizeBytes != buffer.byteSize()) {
      throw new VolumeException(
          Kind.UNAVAILABLE,
          "%s at position=%d transferred %d of %d bytes"
              .formatted(name, position, sizeBytes, buffer.byteSize()));
    }
  }

  /** Returns the pointer that {@code call} stores in its output parameter. */
  static MemorySegment receivePointer(Consumer<MemorySegment> call) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment output = arena.allocate(ADDRESS);
      call.accept(output);
      return output.get(ADDRESS, 0);
    }
  }
}
