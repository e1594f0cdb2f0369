package io.tidelog.history.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.util.Arrays;

/** Compresses the extents of one object with zstd, where that pays. Not thread-safe. */
public final class ExtentCompressor {
  private static final int LEVEL = 1;
  private static final int SAMPLE_BYTES = 16 << 10;
  private static final double MAX_SIZE_RATIO = 0.8;

  private static final ThreadLocal<ZstdCompressCtx> CONTEXT =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(LEVEL));

  private byte[] input = new byte[0];
  private byte[] output = new byte[0];
  private long remainingBytes;

  /** Once its results take {@code maxHeapBytes}, the compressor leaves the other extents plain. */
  public ExtentCompressor(long maxHeapBytes) {
    remainingBytes = maxHeapBytes;
  }

  /**
   * Returns the compressed payload, or {@code payload} itself. Incompressible data costs one
   * sample.
   */
  BlockPayload compressPayload(BlockPayload payload) {
    int sizeBytes = payload.getSizeBytes();
    if (remainingBytes <= 0
        || (sizeBytes > SAMPLE_BYTES && compressPrefix(payload, SAMPLE_BYTES) < 0)) {
      return payload;
    }
    int compressedBytes = compressPrefix(payload, sizeBytes);
    if (compressedBytes < 0) {
      return payload;
    }
    remainingBytes -= compressedBytes;
    return BlockPayload.wrapBytes(Arrays.copyOf(output, compressedBytes)).withDataSize(sizeBytes);
  }

  /** Returns the size of the frame in {@code output}, or -1 if it saves too little. */
  private int compressPrefix(BlockPayload payload, int sizeBytes) {
    if (input.length < sizeBytes) {
      input = new byte[sizeBytes + sizeBytes / 4];
      output = new byte[Math.toIntExact(Zstd.compressBound(input.length))];
    }
    payload.openCursor().copyNext(input, 0, sizeBytes);
    int compressedBytes =
        CONTEXT.get().compressByteArray(output, 0, output.length, input, 0, sizeBytes);
    return compressedBytes <= MAX_SIZE_RATIO * sizeBytes ? compressedBytes : -1;
  }
}
