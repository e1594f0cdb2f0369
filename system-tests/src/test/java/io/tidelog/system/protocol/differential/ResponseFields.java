package io.tidelog.system.protocol.differential;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ShareFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ShareFetchResponse;

/**
 * Flattens a response into paths and values. It leaves out what servers are free to choose: the
 * order of keyed elements, message texts, addresses, clock readings and the values of identifiers.
 */
public final class ResponseFields {
  private static final Pattern IGNORED =
      Pattern.compile(
          "(?i).*errorMessage|host|clientHost|port|rack|clusterId|sessionId|throttleTimeMs|documentation|heartbeatIntervalMs"
              + "|logDir|totalBytes|usableBytes|partitionSize|apiKeys|.*Features.*");
  private static final Pattern ASSIGNED_NUMBER =
      Pattern.compile(
          "nodeId|brokerId|controllerId|leaderId|producerId|.*Nodes|replicas|logAppendTimeMs|transactionStartTimeMs|lastTimestamp");
  private static final Pattern KEY =
      Pattern.compile(
          "name|topic|topicName|topicId|resourceName|groupId|transactionalId|key|user|index|partition|partitionIndex|partitionId");
  private static final Pattern RESOURCE_NAME =
      Pattern.compile("topic|topicName|resourceName|groupId|transactionalId|user|entityName");

  private final Namespace names;
  private final ServerState server;
  private final SortedMap<String, String> valuesByPath = new TreeMap<>();

  private ResponseFields(Namespace names, ServerState server) {
    this.names = names;
    this.server = server;
  }

  public static SortedMap<String, String> flattenResponse(
      Message response, Namespace names, ServerState server) {
    var fields = new ResponseFields(names, server);
    fields.addMessage("", response);
    return fields.valuesByPath;
  }

  private void addMessage(String path, Message message) {
    if (message instanceof FetchResponseData.PartitionData partition
        && partition.abortedTransactions() != null) {
      // Kafka may also list transactions that begin after the returned records.
      long endOffset =
          FetchResponse.recordsOrFail(partition)
              .lastBatch()
              .map(RecordBatch::nextOffset)
              .orElse(0L);
      partition.abortedTransactions().removeIf(aborted -> aborted.firstOffset() >= endOffset);
    }
    if (message instanceof ShareFetchResponseData.PartitionData partition) {
      addDeliveries(path, partition);
      return;
    }
    for (Field field : MessageFields.listFields(message)) {
      String name = field.getName();
      Object value = MessageFields.getValue(message, field);
      if (IGNORED.matcher(name).matches()) {
        continue;
      }
      if (value instanceof Message child) {
        addMessage(path + name + ".", child);
      } else if (value instanceof Collection<?> elements
          && Message.class.isAssignableFrom(MessageFields.getElementType(field))) {
        addElements(path + name, elements);
      } else if (value != null || !Collection.class.isAssignableFrom(field.getType())) {
        valuesByPath.put(path + name, formatValue(name, value));
      }
    }
  }

  /**
   * Servers may split the acquired ranges differently, add other records, and omit an idle
   * partition.
   */
  private void addDeliveries(String path, ShareFetchResponseData.PartitionData partition) {
    List<String> deliveries = new ArrayList<>();
    for (Record record : ShareFetchResponse.recordsOrFail(partition).records()) {
      partition.acquiredRecords().stream()
          .filter(
              range ->
                  range.firstOffset() <= record.offset() && record.offset() <= range.lastOffset())
          .forEach(
              range ->
                  deliveries.add(
                      "%d#%d:%x"
                          .formatted(
                              record.offset(), range.deliveryCount(), record.value().hashCode())));
    }
    long acquiredCount =
        partition.acquiredRecords().stream()
            .mapToLong(range -> range.lastOffset() - range.firstOffset() + 1)
            .sum();
    valuesByPath.put(path + "errorCode", formatValue("errorCode", partition.errorCode()));
    valuesByPath.put(path + "deliveries", acquiredCount + " " + deliveries);
  }

  /** Elements without a key are numbered in the order of their content. */
  private void addElements(String path, Collection<?> elements) {
    var unkeyedCount = new AtomicInteger();
    elements.stream()
        .map(Message.class::cast)
        .filter(element -> !isOutsideNamespace(element) && !isEmpty(element))
        .sorted(
            Comparator.comparing(
                element ->
                    path.endsWith("esults")
                        ? ""
                        : flattenResponse(element, names, server).toString()))
        .forEachOrdered(
            element -> {
              String key = getKey(element);
              addMessage(
                  path + "[" + (key.isEmpty() ? "#" + unkeyedCount.getAndIncrement() : key) + "].",
                  element);
            });
  }

  /** A server may echo or omit a topic of which the request names no partition. */
  private static boolean isEmpty(Message element) {
    if (element instanceof ShareFetchResponseData.PartitionData partition) {
      return partition.errorCode() == 0 && partition.acquiredRecords().isEmpty();
    }
    List<Field> fields = MessageFields.listFields(element);
    return fields.stream().noneMatch(field -> field.getName().endsWith("rrorCode"))
        && fields.stream()
            .anyMatch(
                field ->
                    MessageFields.getValue(element, field) instanceof Collection<?> children
                        && children.stream()
                            .allMatch(
                                child -> child instanceof Message message && isEmpty(message)));
  }

  private String getKey(Message element) {
    return MessageFields.listFields(element).stream()
        .filter(field -> KEY.matcher(field.getName()).matches())
        .map(field -> formatValue(field.getName(), MessageFields.getValue(element, field)))
        .filter(value -> !value.isEmpty() && !value.equals("null"))
        .findFirst()
        .orElse("");
  }

  /**
   * Listings also show other namespaces and internal topics, and CreateTopics shows every default
   * config.
   */
  private boolean isOutsideNamespace(Message element) {
    if (element instanceof CreateTopicsResponseData.CreatableTopicConfigs config) {
      return config.configSource() != DescribeConfigsResponse.ConfigSource.TOPIC_CONFIG.id();
    }
    if (element instanceof DescribeClientQuotasResponseData.EntryData entry) {
      return entry.entity().stream().anyMatch(this::isOutsideNamespace);
    }
    boolean namedResource = element.getClass().getSimpleName().endsWith("Topic");
    return MessageFields.listFields(element).stream()
        .filter(
            field ->
                RESOURCE_NAME.matcher(field.getName()).matches()
                    || (namedResource && field.getName().equals("name")))
        .anyMatch(
            field ->
                MessageFields.getValue(element, field) instanceof String name
                    && !name.isEmpty()
                    && !name.startsWith(names.prefix()));
  }

  private String formatValue(String name, Object value) {
    return switch (value) {
      case null -> name.equals("records") ? "[]" : "null";
      case Short code when name.endsWith("rrorCode") -> Errors.forCode(code).name();
      case Number number when ASSIGNED_NUMBER.matcher(name).matches() ->
          number.longValue() < 0 ? "none" : "assigned";
      case Long timestamp when name.equals("timestamp") -> formatTimestamp(timestamp);
      case String id when name.matches("memberId|leader") -> id.isEmpty() ? "" : "member";
      case Uuid id ->
          id.equals(Uuid.ZERO_UUID) ? "" : server.findTopicName(id).replace(names.prefix(), "");
      case byte[] bytes -> HexFormat.of().formatHex(bytes);
      case Records records -> formatRecords(records);
      case Collection<?> elements ->
          elements.stream().map(element -> formatValue(name, element)).sorted().toList().toString();
      default -> value.toString().replace(names.prefix(), "");
    };
  }

  /**
   * The generated timestamps are within 100 ms of the base; all others come from a server's clock.
   */
  private String formatTimestamp(long timestamp) {
    long offsetMs = timestamp - names.baseTimestampMs();
    return timestamp < 0 ? "none" : offsetMs < 100 ? "base+" + offsetMs : "clock";
  }

  private String formatRecords(Records records) {
    List<String> parts = new ArrayList<>();
    for (RecordBatch batch : records.batches()) {
      batch.ensureValid();
      parts.add(
          "batch %d-%d %s %s max=%s epoch=%d sequence=%d transactional=%b"
              .formatted(
                  batch.baseOffset(),
                  batch.lastOffset(),
                  batch.compressionType(),
                  batch.isControlBatch() ? "marker" : batch.timestampType(),
                  formatTimestamp(batch.maxTimestamp()),
                  batch.producerEpoch(),
                  batch.baseSequence(),
                  batch.isTransactional()));
      for (Record record : batch) {
        // A marker's value is the coordinator's epoch.
        parts.add(
            "%d:%s:%x:%x"
                .formatted(
                    record.offset(),
                    formatTimestamp(record.timestamp()),
                    Objects.hashCode(record.key()),
                    batch.isControlBatch() ? 0 : Objects.hashCode(record.value())));
      }
    }
    return parts.toString();
  }
}
