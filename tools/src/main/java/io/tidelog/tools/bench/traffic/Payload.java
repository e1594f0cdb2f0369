package io.tidelog.tools.bench.traffic;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The content of a value after its header. Every record gets fresh content. */
public enum Payload {
  /** A repeated field name, each time with eight random octal digits. */
  DIGITS,
  /** A JSON array of vehicle readings, padded with spaces. */
  JSON,
  /** Random bytes, which do not compress. */
  RANDOM;

  private static final long FIELD_NAME = ByteBuffer.wrap(",\"sens\":".getBytes(US_ASCII)).getLong();

  /** Each {@code #} stands for a random digit. */
  private static final List<byte[]> JSON_FIELDS =
      Stream.of(
              "\"timestampMs\":17993829#####",
              "\"latitude\":48.1#####",
              "\"longitude\":11.5#####",
              "\"speedKmh\":6#.#",
              "\"headingDegrees\":1##",
              "\"odometerKm\":4####.#",
              "\"batteryPercent\":7#",
              "\"motorTemperatureC\":8#.#",
              "\"tirePressureKpa\":[24#,24#,23#,23#]",
              "\"gear\":\"drive\"",
              "\"doorsLocked\":true",
              "\"firmware\":\"4.2.#\"")
          .map(field -> field.getBytes(US_ASCII))
          .toList();

  private static final byte[] JSON_READING_SEPARATOR = "},{".getBytes(US_ASCII);

  /** The longest separator before a field, and the two closing brackets. */
  private static final int JSON_FIELD_OVERHEAD_BYTES = 5;

  /** Fills the remaining bytes of {@code buffer}. */
  void writeContent(ByteBuffer buffer, RandomGenerator random) {
    switch (this) {
      case DIGITS -> {
        while (buffer.remaining() >= 2 * Long.BYTES) {
          buffer
              .putLong(FIELD_NAME)
              .putLong((random.nextLong() & 0x0707070707070707L) | 0x3030303030303030L);
        }
      }
      case JSON -> writeJson(buffer, random);
      case RANDOM -> {
        while (buffer.remaining() >= Long.BYTES) {
          buffer.putLong(random.nextLong());
        }
      }
    }
    while (buffer.hasRemaining()) {
      buffer.put((byte) ' ');
    }
  }

  private static void writeJson(ByteBuffer buffer, RandomGenerator random) {
    if (buffer.remaining() < JSON_FIELD_OVERHEAD_BYTES) {
      return;
    }
    buffer.put((byte) '[').put((byte) '{');
    for (int index = 0; ; index++) {
      byte[] field = JSON_FIELDS.get(index % JSON_FIELDS.size());
      if (buffer.remaining() < field.length + JSON_FIELD_OVERHEAD_BYTES) {
        break;
      }
      if (index % JSON_FIELDS.size() > 0) {
        buffer.put((byte) ',');
      } else if (index > 0) {
        buffer.put(JSON_READING_SEPARATOR);
      }
      for (byte character : field) {
        buffer.put(character == '#' ? (byte) ('0' + random.nextInt(10)) : character);
      }
    }
    buffer.put((byte) '}').put((byte) ']');
  }
}
