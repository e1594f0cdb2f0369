package io.tidelog.metadata.history;

import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Appends base-128 integers, least significant group first, to a growing array. */
public final class VarintWriter {
  private static final int BUFFER_SIZE_BYTES = 128;

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_SIZE_BYTES);

  public void writeUnsigned(long value) {
    try {
      output.writeUInt64NoTag(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes a zigzag-encoded value. */
  public void writeSigned(long value) {
    writeUnsigned(CodedOutputStream.encodeZigZag64(value));
  }

  /** Writes the length of {@code array}, then its content. */
  public void writeBytes(byte[] array) {
    try {
      output.writeByteArrayNoTag(array);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public byte[] toByteArray() {
    try {
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
