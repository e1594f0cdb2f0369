package io.tidelog.common.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A compact binary encoding derived from a type's declaration. Thread-safe.
 *
 * <p>Supports records, sealed interfaces, enums, primitives and their boxes, Void, String, UUID,
 * byte[], int[], long[], List, Set, Map, nullable components and, in RPC messages, ByteBuf. Decoded
 * collections are unmodifiable and keep the encoded order. Decoding allocates in proportion to the
 * input's size and fails only with {@link CodecException}.
 *
 * <p>A record is its components in order, an enum is its ordinal, and a variant of a sealed
 * interface is tagged by a hash of its class name without the package. Adding a variant or
 * appending an enum constant is therefore compatible; any other change needs a new version of the
 * enclosing format.
 */
public final class RecordCodec<T> {
  private static final Map<Class<?>, RecordCodec<?>> CODECS = new ConcurrentHashMap<>();

  private final ValueCodec root;

  private RecordCodec(ValueCodec root) {
    this.root = root;
  }

  /** Returns the cached codec. Throws IllegalArgumentException if {@code type} is unsupported. */
  @SuppressWarnings("unchecked") // Each entry of CODECS was derived from its key.
  public static <T> RecordCodec<T> of(Class<T> type) {
    return (RecordCodec<T>)
        CODECS.computeIfAbsent(
            type, _ -> new RecordCodec<>(new CodecResolver().resolveClass(type)));
  }

  public byte[] encodeValue(T value) {
    ByteBuf output = Unpooled.buffer();
    var attachments = new ArrayList<ByteBuf>();
    encodeValue(value, output, attachments);
    if (!attachments.isEmpty()) {
      throw new CodecException("A ByteBuf component can be encoded only in an RPC message");
    }
    return Arrays.copyOf(output.array(), output.writerIndex());
  }

  /** Appends {@code value} to {@code output}, and its ByteBuf components to {@code attachments}. */
  public void encodeValue(T value, ByteBuf output, List<ByteBuf> attachments) {
    root.writeValue(new Encoder(output, attachments), value);
  }

  public T decodeValue(byte[] bytes) {
    return decodeValue(Unpooled.wrappedBuffer(bytes), Unpooled.EMPTY_BUFFER);
  }

  /**
   * Decodes all of {@code input}. ByteBuf components are retained slices of {@code
   * attachmentBytes}, the concatenated attachments, and the caller releases them.
   */
  @SuppressWarnings({"unchecked", "NullAway"}) // The root decodes a T, which is null only for Void.
  public T decodeValue(ByteBuf input, ByteBuf attachmentBytes) {
    var decoder = new Decoder(input, attachmentBytes);
    try {
      Object value = root.readValue(decoder);
      decoder.finishDecoding();
      return (T) value;
    } catch (IndexOutOfBoundsException e) {
      throw new CodecException("The input is truncated", e);
    }
  }
}
