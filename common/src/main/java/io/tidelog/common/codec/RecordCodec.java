package io.tidelog.common.codec;

import com.google.protobuf.CodedInputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a type in the wire format of Protocol Buffers, with its declaration as the schema.
 * Thread-safe.
 *
 * <p>Supports records, sealed interfaces whose variants have a {@link Tag}, enums, primitives and
 * their boxes, String, UUID, byte[], int[], long[], List, Set, Map, nullable components, Void as
 * the root and, in RPC messages, ByteBuf. Decoded collections are unmodifiable and keep the encoded
 * order. Decoding allocates in proportion to the input's size and fails only with {@link
 * CodecException}.
 *
 * <p>A component's position is its field number, so components may be appended. A reader skips the
 * fields that it does not know. An absent field reads as null if it is nullable, and otherwise as
 * zero, false, an empty value, the first enum constant or a record of such values. A sealed
 * interface has no such default. Names are never encoded.
 */
public final class RecordCodec<T> {
  /** The value is the only field of a message, so that a truncated record lacks its end tag. */
  static final int ROOT_FIELD = FieldType.ELEMENT_FIELD;

  private static final Map<Class<?>, RecordCodec<?>> CODECS = new ConcurrentHashMap<>();

  private final FieldType rootType;
  private final @Nullable Stored storedFormat;

  private RecordCodec(Class<?> type) {
    rootType =
        type == Void.class
            ? new FieldType(ScalarCodec.BOOLEAN, true)
            : new FieldType(new CodecResolver().resolveClass(type), false);
    storedFormat = type.getAnnotation(Stored.class);
  }

  /** Returns the cached codec. Throws IllegalArgumentException if {@code type} is unsupported. */
  @SuppressWarnings("unchecked") // Each entry of CODECS was derived from its key.
  public static <T> RecordCodec<T> of(Class<T> type) {
    return (RecordCodec<T>) CODECS.computeIfAbsent(type, RecordCodec::new);
  }

  public byte[] encodeValue(T value) {
    var output = new ByteArrayOutputStream();
    var attachments = new ArrayList<ByteBuf>();
    writeRoot(value, new Encoder(output, attachments));
    if (!attachments.isEmpty()) {
      throw new CodecException("A ByteBuf component can be encoded only in an RPC message");
    }
    return output.toByteArray();
  }

  /** Writes {@code value} to {@code output}, without holding its encoding in memory. */
  public void writeValue(T value, OutputStream output) throws IOException {
    try {
      writeRoot(value, new Encoder(output, List.of()));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Returns the size of the encoding, which takes as long as encoding {@code value}. */
  public int computeSizeBytes(T value) {
    var encoder = new Encoder(OutputStream.nullOutputStream(), List.of());
    writeRoot(value, encoder);
    return encoder.getOutput().getTotalBytesWritten();
  }

  /** Appends {@code value} to {@code output}, and its ByteBuf components to {@code attachments}. */
  public void encodeValue(T value, ByteBuf output, List<ByteBuf> attachments) {
    writeRoot(value, new Encoder(new ByteBufOutputStream(output), attachments));
  }

  /** Returns the highest {@link Since} level of the records and enum constants in {@code value}. */
  public int getRequiredLevel(T value) {
    var encoder = new Encoder(OutputStream.nullOutputStream(), new ArrayList<>());
    writeRoot(value, encoder);
    return encoder.getRequiredLevel();
  }

  /** Decodes all of {@code bytes}. A {@link Stored} type may also have format version 1. */
  public T decodeValue(byte[] bytes) {
    byte[] current =
        storedFormat == null ? bytes : Version1Migration.upgradeValue(storedFormat.value(), bytes);
    return readRoot(CodedInputStream.newInstance(current), Unpooled.EMPTY_BUFFER);
  }

  /**
   * Decodes all of {@code input}. ByteBuf components are retained slices of {@code
   * attachmentBytes}, the concatenated attachments, and the caller releases them.
   */
  public T decodeValue(ByteBuf input, ByteBuf attachmentBytes) {
    return readRoot(CodedInputStream.newInstance(input.nioBuffer()), attachmentBytes);
  }

  private void writeRoot(T value, Encoder encoder) {
    try {
      rootType.writeElement(encoder, value);
      encoder.getOutput().flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @SuppressWarnings({"unchecked", "NullAway"}) // The root decodes a T, which is null only for Void.
  private T readRoot(CodedInputStream input, ByteBuf attachmentBytes) {
    var decoder = new Decoder(input, attachmentBytes);
    try {
      Object value = rootType.readElement(decoder, decoder.readFieldNumber());
      decoder.finishDecoding();
      return (T) value;
    } catch (IOException | ArithmeticException e) {
      throw new CodecException("The input is truncated or malformed: " + e.getMessage(), e);
    }
  }
}
