package io.tidelog.link.control;

import io.tidelog.common.codec.Tag;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.LinkCredentials;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** An operator's request to the broker that manages the links. Safe to repeat. */
public sealed interface LinkRequest {
  /** {@code linkId} is random, and the same in a repetition. */
  @Tag(1)
  record Create(String name, UUID linkId, Link.Options options, LinkCredentials credentials)
      implements LinkRequest {}

  /** Keeps the stored credentials if {@code credentials} is null. */
  @Tag(2)
  record Update(String name, Link.Options options, @Nullable LinkCredentials credentials)
      implements LinkRequest {}

  /** Measures the lag anew. */
  @Tag(3)
  record Describe(String name) implements LinkRequest {}

  /** Promotes all topics if {@code topicPattern} is null. */
  @Tag(4)
  record Promote(String name, @Nullable String topicPattern, boolean force)
      implements LinkRequest {}

  @Tag(5)
  record RollBack(String name) implements LinkRequest {}

  @Tag(6)
  record SetPaused(String name, boolean paused) implements LinkRequest {}

  @Tag(7)
  record Delete(String name, UUID linkId) implements LinkRequest {}

  String name();
}
