package io.tidelog.broker.security;

import io.netty.buffer.ByteBufUtil;
import io.tidelog.broker.protocol.Messages;
import io.tidelog.metadata.protocol.ConditionalCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Message;

/**
 * How one kind of Kafka metadata record is stored in the controller's key-value entries: the key is
 * the prefix and a hash of the record's identity, and the value is version 0 of the record.
 *
 * @param getIdentity returns a record that has only the fields that identify its argument
 */
record EntryFormat<R extends Message>(
    String prefix, Supplier<R> createRecord, UnaryOperator<R> getIdentity) {
  private static final short RECORD_VERSION = 0;
  private static final int HASH_BYTES = 16;

  List<R> readRecords(Map<String, byte[]> entries) {
    return entries.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(prefix))
        .map(entry -> decodeRecord(entry.getValue()))
        .toList();
  }

  ConditionalCommand buildCommand(Collection<R> updates, Collection<R> removals) {
    Map<String, byte[]> entries = new TreeMap<>();
    updates.forEach(record -> entries.put(buildKey(record), encodeRecord(record)));
    return new TopicCommand.UpdateEntries(entries, removals.stream().map(this::buildKey).toList());
  }

  private String buildKey(R record) {
    try {
      byte[] hash =
          MessageDigest.getInstance("SHA-256").digest(encodeRecord(getIdentity.apply(record)));
      return prefix + HexFormat.of().formatHex(hash, 0, HASH_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private byte[] encodeRecord(R record) {
    return ByteBufUtil.getBytes(Messages.encodeMessage(record, RECORD_VERSION));
  }

  private R decodeRecord(byte[] bytes) {
    R record = createRecord.get();
    record.read(new ByteBufferAccessor(ByteBuffer.wrap(bytes)), RECORD_VERSION);
    return record;
  }
}
