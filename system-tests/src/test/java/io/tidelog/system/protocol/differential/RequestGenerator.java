package io.tidelog.system.protocol.differential;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.types.Type;

/**
 * Builds a request of any API and version by walking its schema. The same seed gives the same
 * request for every server, except for the identifiers in its {@link ServerState}.
 */
public final class RequestGenerator {
  /** Lists whose elements must agree with other fields, and so are usually empty. */
  private static final Set<String> RARE_LISTS =
      Set.of(
          "assignments",
          "forgottenTopicsData",
          "statesFilter",
          "typesFilter",
          "stateFilters",
          "producerIdFilters",
          "deletions");

  /** Lists in which a second element would repeat the first. */
  private static final Set<String> SINGLETON_LISTS =
      Set.of(
          "protocols",
          "members",
          "assignments",
          "brokerIds",
          "replicas",
          "markers",
          "subtopologies",
          "entries",
          "resourceTypes",
          "entity",
          "components",
          "filters",
          "typesFilter");

  /** Lists of a heartbeat that describe a member's tasks and internal topics. They stay empty. */
  private static final Pattern MEMBER_STATE_LISTS =
      Pattern.compile(
          "topicPartitions|.*Tasks|task.*Offsets|clientTags|sourceTopicRegex|stateChangelogTopics|repartition.*|copartitionGroups");

  private final Choices choices;
  private final FieldValues values;
  private final short version;

  private RequestGenerator(
      ApiKeys apiKey, short version, Choices choices, Namespace names, ServerState server) {
    this.choices = choices;
    this.version = version;
    values = new FieldValues(apiKey, choices, names, server);
  }

  /** With {@code invalidPercent} 0, no list is empty or null and no value is out of range. */
  public static ApiMessage generateRequest(
      ApiKeys apiKey,
      short version,
      long seed,
      int invalidPercent,
      Namespace names,
      ServerState server) {
    ApiMessage request = apiKey.messageType.newRequest();
    new RequestGenerator(
            apiKey, version, new Choices(new SplittableRandom(seed), invalidPercent), names, server)
        .fillMessage(request, 0);
    return request;
  }

  /** Fills each non-empty top-level list with {@code count} copies of its first element. */
  @SuppressWarnings("unchecked") // The copies have the list's element type.
  public static void repeatElements(ApiMessage request, int count) {
    for (Field field : MessageFields.listFields(request)) {
      if (MessageFields.getValue(request, field) instanceof Collection<?> elements
          && !elements.isEmpty()) {
        Object first = elements.iterator().next();
        // A keyed collection would take cubic time to grow while it has equal keys.
        int copyCount = elements instanceof List ? count : count / 10;
        if (!(elements instanceof List)) {
          MessageFields.setValue(
              request, field, MessageFields.createCollection(field.getType(), 2 * copyCount));
        }
        var copies = (Collection<Object>) MessageFields.getValue(request, field);
        for (int index = 0; index < copyCount; index++) {
          copies.add(first instanceof Message message ? message.duplicate() : first);
        }
      }
    }
  }

  /** Siblings have consecutive values of {@code ordinal}, and so name different resources. */
  private void fillMessage(Message message, int ordinal) {
    for (Field field : MessageFields.listFields(message)) {
      Type wireType = MessageFields.findWireType(field, version);
      if (wireType == null) {
        continue;
      }
      if (MEMBER_STATE_LISTS.matcher(field.getName()).matches()
          && !(message instanceof ElectLeadersRequestData)) {
        MessageFields.setValue(
            message, field, values.isJoining() || !wireType.isNullable() ? List.of() : null);
      } else if (field.getName().equals("topology")) {
        MessageFields.setValue(
            message,
            field,
            values.isJoining() ? createElement(field, field.getType(), ordinal) : null);
      } else if (wireType.isArray()) {
        boolean isNull =
            wireType.isNullable()
                && !field.getName().equals("configurationKeys")
                && choices.isInvalid();
        MessageFields.setValue(message, field, isNull ? null : createCollection(field));
      } else if (Message.class.isAssignableFrom(field.getType())) {
        MessageFields.setValue(
            message,
            field,
            choices.isInvalid() ? createElement(field, field.getType(), ordinal) : null);
      } else {
        Object value = values.chooseValue(field, ordinal);
        if (!FieldValues.DEFAULT.equals(value) && (value != null || wireType.isNullable())) {
          MessageFields.setValue(message, field, convertNumber(value, field.getType()));
        }
      }
    }
  }

  @SuppressWarnings("unchecked") // Elements are created from the field's own element type.
  private Collection<Object> createCollection(Field field) {
    Collection<Object> elements =
        field.getType() == List.class
            ? new ArrayList<>()
            : (Collection<Object>) MessageFields.createInstance(field.getType());
    boolean rare =
        RARE_LISTS.contains(field.getName())
            && field.getDeclaringClass() != SyncGroupRequestData.class;
    boolean empty =
        rare != choices.isInvalid()
            && !field.getName().matches("configurationKeys|components")
            // Kafka begins a transaction even if no partition is added to it.
            && !field.getDeclaringClass().getName().contains("AddPartitionsToTxn");
    int count =
        empty ? 0 : SINGLETON_LISTS.contains(field.getName()) ? 1 : choices.chooseOne(1, 1, 2);
    int firstOrdinal = choices.chooseIndex(60);
    for (int index = 0; index < count; index++) {
      elements.add(createElement(field, MessageFields.getElementType(field), firstOrdinal + index));
    }
    elements.removeIf(FieldValues.DEFAULT::equals);
    return elements;
  }

  private Object createElement(Field field, Class<?> type, int ordinal) {
    if (!Message.class.isAssignableFrom(type)) {
      return convertNumber(values.chooseValue(field, ordinal), type);
    }
    Message element = (Message) MessageFields.createInstance(type);
    fillMessage(element, ordinal);
    return element;
  }

  private static Object convertNumber(Object value, Class<?> type) {
    if (!(value instanceof Number number)) {
      return value;
    }
    return switch (type.getSimpleName()) {
      case "byte", "Byte" -> (Object) number.byteValue();
      case "short" -> (Object) number.shortValue();
      case "int", "Integer" -> (Object) number.intValue();
      case "double" -> (Object) number.doubleValue();
      default -> (Object) number.longValue();
    };
  }
}
