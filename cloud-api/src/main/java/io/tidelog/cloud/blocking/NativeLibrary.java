package io.tidelog.cloud.blocking;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Calls C functions whose signature follows from the arguments: an Integer is an int, a Long is a
 * 64-bit integer, and a MemorySegment or String is a pointer. The reflective call is negligible
 * beside the I/O that these functions wait for. Thread-safe.
 */
public final class NativeLibrary {
  /** A function's return value, and errno after it. */
  public record Result(long value, int errno) {}

  private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final long ERRNO_OFFSET =
      CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));

  public static final NativeLibrary LIBC = new NativeLibrary(Linker.nativeLinker().defaultLookup());

  private final SymbolLookup symbols;
  private final Map<String, MethodHandle> handlesByName = new ConcurrentHashMap<>();

  public NativeLibrary(SymbolLookup symbols) {
    this.symbols = symbols;
  }

  public static String describeErrno(int errno) {
    return readString(
            MemorySegment.ofAddress(LIBC.callFunction("strerror", JAVA_LONG, errno).value()))
        + " (errno="
        + errno
        + ")";
  }

  public static String readString(MemorySegment pointer) {
    return pointer.reinterpret(Integer.MAX_VALUE).getString(0);
  }

  /** {@code returnLayout} is JAVA_INT, JAVA_LONG, or null for void. */
  @CanIgnoreReturnValue
  public Result callFunction(String name, @Nullable ValueLayout returnLayout, Object... arguments) {
    MethodHandle handle =
        handlesByName.computeIfAbsent(name, _ -> linkFunction(name, returnLayout, arguments));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment callState = arena.allocate(CALL_STATE);
      List<Object> nativeArguments = new ArrayList<>(List.of(callState));
      for (Object argument : arguments) {
        nativeArguments.add(argument instanceof String text ? arena.allocateFrom(text) : argument);
      }
      long value =
          handle.invokeWithArguments(nativeArguments) instanceof Number number
              ? number.longValue()
              : 0;
      return new Result(value, callState.get(JAVA_INT, ERRNO_OFFSET));
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new LinkageError("Cannot call " + name, e);
    }
  }

  private MethodHandle linkFunction(
      String name, @Nullable ValueLayout returnLayout, Object[] arguments) {
    MemoryLayout[] layouts =
        Arrays.stream(arguments)
            .map(
                argument ->
                    switch (argument) {
                      case Integer _ -> JAVA_INT;
                      case Long _ -> JAVA_LONG;
                      default -> ADDRESS;
                    })
            .toArray(MemoryLayout[]::new);
    return Linker.nativeLinker()
        .downcallHandle(
            symbols.findOrThrow(name),
            returnLayout == null
                ? FunctionDescriptor.ofVoid(layouts)
                : FunctionDescriptor.of(returnLayout, layouts),
            Linker.Option.captureCallState("errno"));
  }
}
