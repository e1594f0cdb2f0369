package org.apache.kafka.coordinator.group;

import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Says under which topic name an offset is stored. While its topic is deleted, that is an archive
 * name, so that the commits for a new topic of the same name cannot replace it. Thread-safe.
 */
public interface OffsetNames {
  /** No topic's name has a colon. */
  String ARCHIVE_PREFIX = "deleted:";

  /** For a cluster in which every deletion is final. */
  OffsetNames NONE =
      new OffsetNames() {
        @Override
        public @Nullable String findName(String storedName, Uuid topicId) {
          return null;
        }

        @Override
        public @Nullable String findArchiveName(Uuid topicId) {
          return null;
        }

        @Override
        public boolean keepsShareState(Uuid topicId) {
          return false;
        }
      };

  /** Returns the name that an offset should have now, or null if its topic is gone. */
  @Nullable String findName(String storedName, Uuid topicId);

  /** Returns the name that an existing topic's offsets had while it was deleted, or null. */
  @Nullable String findArchiveName(Uuid topicId);

  /**
   * Returns whether exactly one topic, which may be deleted, has this id. Share groups know only
   * ids.
   */
  boolean keepsShareState(Uuid topicId);

  static boolean isArchiveName(String name) {
    return name.startsWith(ARCHIVE_PREFIX);
  }
}
