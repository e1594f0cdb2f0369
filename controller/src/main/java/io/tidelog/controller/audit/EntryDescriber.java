package io.tidelog.controller.audit;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.Acl;
import io.tidelog.metadata.model.AclEntries;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.AuditEvent.Change;
import io.tidelog.metadata.model.EntrySizes;
import io.tidelog.metadata.model.TopicDefaultEntries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Describes changes of ACLs and of the key-value entries. It shows only the size of a value whose
 * format it does not know, because that value may be a secret.
 */
final class EntryDescriber {
  /** Matches config.v1.TYPE/KEY/RESOURCE. */
  private static final Pattern CONFIG_KEY =
      Pattern.compile("(?s)config\\.v1\\.([^/]+)/([^/]*)/(.*)");

  private static final Pattern SECRET_CONFIG = Pattern.compile("(?i)password|secret|jaas|\\.key$");
  private static final String QUOTA_KEY_PREFIX = "quota.v1/";

  /** In Kafka's enumerations, the codes 0 and 1 are UNKNOWN and ANY. */
  private static final int FIRST_CODE = 2;

  private static final byte PREFIXED_PATTERN = 4;
  private static final List<String> RESOURCE_TYPES =
      List.of("topic", "group", "cluster", "transactional id", "delegation token", "user");
  private static final List<String> OPERATIONS =
      List.of(
          "ALL",
          "READ",
          "WRITE",
          "CREATE",
          "DELETE",
          "ALTER",
          "DESCRIBE",
          "CLUSTER_ACTION",
          "DESCRIBE_CONFIGS",
          "ALTER_CONFIGS",
          "IDEMPOTENT_WRITE",
          "CREATE_TOKENS",
          "DESCRIBE_TOKENS",
          "TWO_PHASE_COMMIT");

  private record Quota(String entity, String key, String value) {}

  private EntryDescriber() {}

  static Change describeAcl(Acl acl, boolean added) {
    String rule =
        "%s %s to %s from %s"
            .formatted(
                acl.isDenial() ? "DENY" : "ALLOW",
                formatCode(acl.operation(), OPERATIONS),
                acl.principal(),
                acl.host());
    return new Change(
        added ? "Create ACL" : "Delete ACL",
        "%s %s%s"
            .formatted(
                formatCode(acl.resourceType(), RESOURCE_TYPES),
                acl.resourceName(),
                acl.patternType() == PREFIXED_PATTERN ? " (prefix)" : ""),
        added ? null : rule,
        added ? rule : null);
  }

  /** A null value is absent. Returns nothing if the values are equal. */
  static Stream<Change> describeEntry(
      String key, byte @Nullable [] oldValue, byte @Nullable [] newValue) {
    if (Arrays.equals(oldValue, newValue)) {
      return Stream.empty();
    }
    try {
      return Stream.of(decodeChange(key, oldValue, newValue));
    } catch (IOException | UncheckedIOException | BufferUnderflowException _) {
      return Stream.of(describeSizes(key, oldValue, newValue));
    }
  }

  private static Change decodeChange(
      String key, byte @Nullable [] oldValue, byte @Nullable [] newValue) throws IOException {
    byte[] value = requireNonNull(newValue == null ? oldValue : newValue);
    Matcher config = CONFIG_KEY.matcher(key);
    if (config.matches()) {
      String name = config.group(3).isEmpty() ? "defaults" : config.group(3);
      return describeConfig(config.group(2), config.group(1) + " " + name, oldValue, newValue);
    } else if (TopicDefaultEntries.isDefaultKey(key)) {
      return describeConfig(
          key.substring(key.lastIndexOf('/') + 1), "topic defaults", oldValue, newValue);
    } else if (AclEntries.isAclKey(key)) {
      return describeAcl(AclEntries.readAcls(Map.of(key, value)).getFirst(), newValue != null);
    } else if (key.startsWith(EntrySizes.CREDENTIAL_KEY_PREFIX)) {
      // Version 0 of Kafka's UserScramCredentialRecord.
      var input = CodedInputStream.newInstance(value);
      String user = readString(input);
      String mechanism = input.readRawByte() == 1 ? "SCRAM-SHA-256" : "SCRAM-SHA-512";
      return new Change(
          (newValue == null ? "Delete " : "Set ") + mechanism + " password",
          "user " + user,
          oldValue == null ? null : "a password",
          newValue == null ? null : "a new password");
    } else if (key.startsWith(QUOTA_KEY_PREFIX)) {
      Quota quota = decodeQuota(value);
      return new Change(
          "Set " + quota.key(),
          quota.entity(),
          oldValue == null ? null : decodeQuota(oldValue).value(),
          newValue == null ? null : quota.value());
    } else if (key.equals(ActiveFeatureLevel.ENTRY_KEY)) {
      return new Change(
          "Set feature level",
          "cluster",
          String.valueOf(
              oldValue == null ? FeatureLevel.INITIAL : ByteBuffer.wrap(oldValue).getInt()),
          String.valueOf(ByteBuffer.wrap(value).getInt()));
    }
    return describeSizes(key, oldValue, newValue);
  }

  private static Change describeConfig(
      String name, String resource, byte @Nullable [] oldValue, byte @Nullable [] newValue) {
    boolean secret = SECRET_CONFIG.matcher(name).find();
    return new Change(
        "Set " + name,
        resource,
        oldValue == null
            ? "default"
            : secret ? "a secret" : new String(oldValue, StandardCharsets.UTF_8),
        newValue == null
            ? "default"
            : secret ? "a new secret" : new String(newValue, StandardCharsets.UTF_8));
  }

  private static Change describeSizes(
      String key, byte @Nullable [] oldValue, byte @Nullable [] newValue) {
    return new Change(
        "Set entry",
        key,
        oldValue == null ? null : oldValue.length + " bytes",
        newValue == null ? null : newValue.length + " new bytes");
  }

  /** Reads version 0 of Kafka's ClientQuotaRecord. */
  private static Quota decodeQuota(byte[] value) throws IOException {
    var input = CodedInputStream.newInstance(value);
    List<String> components = new ArrayList<>();
    for (int count = input.readRawVarint32() - 1; count > 0; count--) {
      components.add(readString(input) + " " + readString(input));
      input.skipRawBytes(1); // No tagged fields.
    }
    String key = readString(input);
    double limit = Double.longBitsToDouble(Long.reverseBytes(input.readRawLittleEndian64()));
    return new Quota(
        String.join(", ", components),
        key,
        String.format(Locale.ROOT, "%.3f", limit).replaceFirst("\\.?0+$", ""));
  }

  /** A null name stands for the default entity. */
  private static String readString(CodedInputStream input) throws IOException {
    int sizeBytes = input.readRawVarint32() - 1;
    return sizeBytes < 0
        ? "defaults"
        : new String(input.readRawBytes(sizeBytes), StandardCharsets.UTF_8);
  }

  private static String formatCode(byte code, List<String> names) {
    return code >= FIRST_CODE && code < FIRST_CODE + names.size()
        ? names.get(code - FIRST_CODE)
        : "code " + code;
  }
}
