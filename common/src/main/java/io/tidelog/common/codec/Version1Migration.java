package io.tidelog.common.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.tidelog.common.codec.Schema.Declaration;
import io.tidelog.common.codec.Schema.Member;
import io.tidelog.common.codec.Schema.TypeReference;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongArrayList;

/**
 * Rewrites a value of format version 1 in the current encoding. It follows the frozen listing
 * {@code version-1.schema} and never today's declarations, so those may change. Thread-safe.
 *
 * <p>In version 1, a record is its components in order. Integers, booleans, ordinals, lengths and
 * counts are zigzag varints, and a nullable value follows a boolean. A variant follows the
 * big-endian hash code of its class name without the package.
 */
public final class Version1Migration {
  /**
   * The tag of field 1 as a group, with which every current stored value begins. A version 1 value
   * begins with a varint of at least -1 or with a variant's hash code, and never with this byte.
   */
  static final int CURRENT_FIRST_BYTE = 0x0B;

  private static final int CURRENT_LAST_BYTE = 0x0C;
  private static final int LEADER_TERM_FIELD = 1;
  private static final int ACTION_FIELD = 4;
  private static final int APPLY_COMMAND_TAG = 1;

  /** Parses the listing when the first version 1 value is read. */
  private static final class Released {
    static final Version1Migration MIGRATION = new Version1Migration(readListing());
  }

  private final Schema schema;
  private final Map<String, TypeReference> rootTypesByFormat;

  public Version1Migration(String listing) {
    schema = Schema.parseListing(listing);
    rootTypesByFormat = schema.getFormats().stream().collect(toMap(Member::name, Member::type));
  }

  public static String readListing() {
    try (InputStream input =
        requireNonNull(Version1Migration.class.getResourceAsStream("version-1.schema"))) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the current encoding of a stored value of either version. */
  static byte[] upgradeValue(String formatName, byte[] bytes) {
    return bytes.length == 0 || bytes[0] == CURRENT_FIRST_BYTE
        ? bytes
        : Released.MIGRATION.transcodeValue(formatName, bytes);
  }

  /**
   * Returns the current encoding of a controller log entry. A version 1 entry is only a command,
   * which becomes an action of the leader of {@code raftTerm}.
   */
  public static byte[] upgradeLogEntry(byte[] entry, long raftTerm) {
    if (entry[0] != FormatVersion.OLDEST) {
      return entry;
    }
    var result = new ByteArrayOutputStream();
    var output = CodedOutputStream.newInstance(result);
    try {
      output.writeRawByte(FormatVersion.CURRENT);
      output.writeTag(RecordCodec.ROOT_FIELD, WireFormat.WIRETYPE_START_GROUP);
      output.writeSInt64(LEADER_TERM_FIELD, raftTerm);
      output.writeTag(ACTION_FIELD, WireFormat.WIRETYPE_START_GROUP);
      output.writeTag(APPLY_COMMAND_TAG, WireFormat.WIRETYPE_START_GROUP);
      // A root value and the action's first component are both field 1.
      output.writeRawBytes(upgradeValue("command", Arrays.copyOfRange(entry, 1, entry.length)));
      output.writeTag(APPLY_COMMAND_TAG, WireFormat.WIRETYPE_END_GROUP);
      output.writeTag(ACTION_FIELD, WireFormat.WIRETYPE_END_GROUP);
      output.writeTag(RecordCodec.ROOT_FIELD, WireFormat.WIRETYPE_END_GROUP);
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return result.toByteArray();
  }

  /**
   * Returns a controller snapshot that starts with {@code magic} and the length-prefixed header of
   * the mirror. A version 1 snapshot has neither, and gets a header without fields.
   */
  public static byte[] upgradeControllerSnapshot(byte[] snapshot, int magic) {
    if (ByteBuffer.wrap(snapshot).getInt() == magic) {
      return snapshot;
    }
    byte[] header = {CURRENT_FIRST_BYTE, CURRENT_LAST_BYTE};
    return ByteBuffer.allocate(2 * Integer.BYTES + header.length + snapshot.length)
        .putInt(magic)
        .putInt(header.length)
        .put(header)
        .put(snapshot)
        .array();
  }

  /** Returns the current encoding of a version 1 value. */
  public byte[] transcodeValue(String formatName, byte[] bytes) {
    TypeReference rootType = rootTypesByFormat.get(formatName);
    if (rootType == null) {
      throw new CodecException("The input is not a value of format=" + formatName);
    }
    var input = CodedInputStream.newInstance(bytes);
    var result = new ByteArrayOutputStream(bytes.length);
    var encoder = new Encoder(result, List.of());
    try {
      transcodeField(input, encoder, RecordCodec.ROOT_FIELD, rootType);
      encoder.getOutput().flush();
      if (!input.isAtEnd()) {
        throw new IOException("the input continues after position=" + input.getTotalBytesRead());
      }
    } catch (IOException | ArithmeticException e) {
      throw new CodecException(
          "Invalid version 1 value of format=%s: %s".formatted(formatName, e.getMessage()), e);
    }
    return result.toByteArray();
  }

  private void transcodeField(
      CodedInputStream input, Encoder encoder, int fieldNumber, TypeReference type)
      throws IOException {
    CodedOutputStream output = encoder.getOutput();
    Declaration declaration = schema.findDeclaration(type);
    switch (declaration != null && declaration.kind() == Schema.Kind.ENUM ? "int" : type.name()) {
      case "boolean" -> output.writeBool(fieldNumber, input.readBool());
      case "short", "int", "long" -> output.writeSInt64(fieldNumber, input.readSInt64());
      case "String", "byte[]" ->
          output.writeByteArray(fieldNumber, input.readRawBytes(readCount(input)));
      case "UUID" ->
          output.writeByteArray(fieldNumber, input.readRawBytes(ScalarCodec.UUID_SIZE_BYTES));
      case "long[]" -> {
        var elements = new LongArrayList();
        for (int count = readCount(input); count > 0; count--) {
          elements.addLong(input.readSInt64());
        }
        encoder.writeField(fieldNumber, ScalarCodec.LONG_ARRAY, elements.toLongArray());
      }
      case "Nullable" -> {
        if (input.readBool()) {
          transcodeField(input, encoder, fieldNumber, type.arguments().getFirst());
        }
      }
      default -> {
        output.writeTag(fieldNumber, WireFormat.WIRETYPE_START_GROUP);
        transcodeGroup(input, encoder, type);
        output.writeTag(fieldNumber, WireFormat.WIRETYPE_END_GROUP);
      }
    }
  }

  private void transcodeGroup(CodedInputStream input, Encoder encoder, TypeReference type)
      throws IOException {
    Declaration declaration = schema.findDeclaration(type);
    if (declaration == null) { // A List has one type argument, and a Map has two.
      for (int count = readCount(input); count > 0; count--) {
        for (TypeReference argument : type.arguments()) {
          transcodeField(input, encoder, FieldType.ELEMENT_FIELD, argument);
        }
      }
    } else if (type.name().equals(Version1ProducerEntries.SNAPSHOT_TYPE_NAME)) {
      Version1ProducerEntries.transcodeSnapshot(input, encoder.getOutput());
    } else if (declaration.kind() == Schema.Kind.RECORD) {
      for (int index = 0; index < declaration.members().size(); index++) {
        transcodeField(input, encoder, index + 1, declaration.members().get(index).type());
      }
    } else {
      int nameHash = Integer.reverseBytes(input.readFixed32());
      Member variant =
          declaration.members().stream()
              .filter(member -> member.type().name().hashCode() == nameHash)
              .findAny()
              .orElseThrow(() -> new IOException("no variant has nameHash=" + nameHash));
      transcodeField(input, encoder, Integer.parseInt(variant.name()), variant.type());
    }
  }

  private static int readCount(CodedInputStream input) throws IOException {
    int count = Math.toIntExact(input.readSInt64());
    if (count < 0) {
      throw new IOException("count=" + count + " is negative");
    }
    return count;
  }
}
