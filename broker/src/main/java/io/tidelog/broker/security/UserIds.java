package io.tidelog.broker.security;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.metadata.UserScramCredentialRecord;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/**
 * Distinguishes a user from a deleted one with the same name. A new user gets a random id, which
 * its later credentials inherit. The id is a tagged field of the credential, so earlier releases
 * ignore it and write credentials without one. Immutable.
 */
final class UserIds {
  /** Kafka numbers its own tagged fields from 0. */
  private static final int ID_TAG = 10_000;

  /** A user has two ids if concurrent requests created it with different mechanisms. */
  private final Map<String, Set<String>> idsByUser = new HashMap<>();

  UserIds(List<UserScramCredentialRecord> credentials) {
    for (UserScramCredentialRecord credential : credentials) {
      Set<String> ids = idsByUser.computeIfAbsent(credential.name(), _ -> new HashSet<>());
      for (RawTaggedField field : credential.unknownTaggedFields()) {
        if (field.tag() == ID_TAG) {
          ids.add(new String(field.data(), StandardCharsets.UTF_8));
        }
      }
    }
  }

  Set<String> getIds(String user) {
    return Set.copyOf(idsByUser.getOrDefault(user, Set.of()));
  }

  /** Returns whether {@code user} was deleted since {@link #getIds} returned {@code formerIds}. */
  boolean isDeleted(String user, Set<String> formerIds) {
    Set<String> ids = idsByUser.get(user);
    return ids == null || (!ids.isEmpty() && Collections.disjoint(formerIds, ids));
  }

  /** Adds its user's id to each of {@code updates}. An existing user without an id gets none. */
  void assignIds(List<UserScramCredentialRecord> updates) {
    String newId = UUID.randomUUID().toString();
    for (UserScramCredentialRecord update : updates) {
      Set<String> ids = idsByUser.getOrDefault(update.name(), Set.of(newId));
      if (!ids.isEmpty()) {
        byte[] id = Collections.min(ids).getBytes(StandardCharsets.UTF_8);
        update.unknownTaggedFields().add(new RawTaggedField(ID_TAG, id));
      }
    }
  }
}
