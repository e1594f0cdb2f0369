package org.apache.kafka.coordinator.group;

import io.tidelog.common.codec.FeatureLevel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.apache.kafka.timeline.TimelineObject;

/**
 * Kafka restarts every member's timeouts at a load, so repeated moves would keep a failed member
 * forever. This stores how long the timers of a load have run without a request of their member,
 * and the next load continues from there. It also stores the timer of a departed classic member as
 * expired, while the group's record still has that member. Confined to the events of one offsets
 * partition.
 */
final class LoadedTimers {
  private static final String TICK_KEY = "advance-loaded-timers";
  private static final String WRITE_KEY = "store-loaded-timers";

  /** Counting ticks leaves out the broker's pauses, and depends on no clock. */
  private static final int TICK_MS = 1000;

  private static final int WRITE_DELAY_MS = 50;
  private static final int MAX_STORED_COUNT = 4096;

  private static final class LoadedTimer {
    final long keyHash;
    final int timeoutMs;
    int elapsedMs;

    LoadedTimer(String key, int timeoutMs) {
      keyHash = hashKey(key);
      this.timeoutMs = timeoutMs;
    }

    boolean isExpired() {
      return elapsedMs >= timeoutMs;
    }
  }

  private final CoordinatorTimer<CoordinatorRecord> timer;
  private final TimelineObject<Map<Long, Integer>> stored;
  private final Map<String, LoadedTimer> timersByKey = new TreeMap<>();
  private final Map<String, List<String>> departedKeysByGroupId = new HashMap<>();
  private final IntSupplier featureLevel;
  private boolean loading;

  LoadedTimers(
      SnapshotRegistry snapshots,
      CoordinatorTimer<CoordinatorRecord> timer,
      IntSupplier featureLevel) {
    this.featureLevel = featureLevel;
    this.timer = timer;
    stored = new TimelineObject<>(snapshots, Map.of());
  }

  void replayRecord(CoordinatorRecord record) {
    stored.set(
        record.value() == null
            ? Map.of()
            : ((LoadedTimersMessage) record.value().message()).elapsedMsByKeyHash());
  }

  /** Runs {@code scheduleTimers}, in which Kafka starts the timers of the loaded members. */
  void loadTimers(Runnable scheduleTimers) {
    loading = true;
    scheduleTimers.run();
    loading = false;
    scheduleTick();
  }

  /** Returns the delay to use instead of {@code delayMs}. */
  long startTimer(String key, long delayMs) {
    if (!loading) {
      removeTimer(key);
      return delayMs;
    }
    var loaded = new LoadedTimer(key, Math.toIntExact(delayMs));
    loaded.elapsedMs = stored.get().getOrDefault(loaded.keyHash, 0);
    timersByKey.put(key, loaded);
    return Math.min(delayMs, Math.max(TICK_MS, delayMs - loaded.elapsedMs));
  }

  void expireTimer(String key) {
    LoadedTimer loaded = timersByKey.get(key);
    if (loaded != null) {
      loaded.elapsedMs = loaded.timeoutMs;
    }
  }

  /** An expired timer stays, because a classic member's removal is stored only by the rebalance. */
  void cancelTimer(String key) {
    LoadedTimer loaded = timersByKey.get(key);
    if (loaded != null && !loaded.isExpired()) {
      removeTimer(key);
    }
  }

  /** Call this when the member of {@code key} has sent a request. */
  void removeTimer(String key) {
    LoadedTimer removed = timersByKey.remove(key);
    if (removed != null && stored.get().containsKey(removed.keyHash)) {
      timer.scheduleIfAbsent(
          WRITE_KEY, WRITE_DELAY_MS, TimeUnit.MILLISECONDS, true, this::storeTimers);
      scheduleTick();
    }
  }

  int getStoredElapsedMs(String key) {
    return stored.get().getOrDefault(hashKey(key), 0);
  }

  private static long hashKey(String key) {
    return UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
  }

  /** Stores {@code key} as expired until the current members of {@code groupId} are stored. */
  void addDeparture(String groupId, String key) {
    if (timersByKey.size() < MAX_STORED_COUNT) {
      var departed = new LoadedTimer(key, Integer.MAX_VALUE);
      departed.elapsedMs = departed.timeoutMs;
      // The id of a departed member is in no memory budget, so only its hash is kept.
      String hashedKey = Long.toHexString(departed.keyHash);
      timersByKey.remove(key);
      timersByKey.put(hashedKey, departed);
      departedKeysByGroupId.computeIfAbsent(groupId, _ -> new ArrayList<>()).add(hashedKey);
      scheduleImmediateWrite();
    }
  }

  boolean hasDeparture(String groupId, String key) {
    return departedKeysByGroupId.containsKey(groupId)
        && timersByKey.containsKey(Long.toHexString(hashKey(key)));
  }

  /** Call this when the current members of {@code groupId} are stored. */
  void removeDepartures(String groupId) {
    List<String> keys = departedKeysByGroupId.remove(groupId);
    if (keys != null) {
      keys.forEach(timersByKey::remove);
      scheduleImmediateWrite();
    }
  }

  private void scheduleImmediateWrite() {
    timer.schedule(WRITE_KEY, 0, TimeUnit.MILLISECONDS, true, this::storeTimers);
  }

  private void scheduleTick() {
    timer.scheduleIfAbsent(TICK_KEY, TICK_MS, TimeUnit.MILLISECONDS, true, this::advanceTimers);
  }

  private CoordinatorResult<Void, CoordinatorRecord> advanceTimers() {
    for (LoadedTimer loaded : timersByKey.values()) {
      loaded.elapsedMs = (int) Math.min(loaded.timeoutMs, (long) loaded.elapsedMs + TICK_MS);
    }
    return storeTimers();
  }

  private CoordinatorResult<Void, CoordinatorRecord> storeTimers() {
    Map<Long, Integer> current = new TreeMap<>();
    // A broker of level 0 reports no consumer lag while it owns this record.
    if (featureLevel.getAsInt() >= FeatureLevel.LOADED_TIMERS) {
      timersByKey.values().stream()
          .limit(MAX_STORED_COUNT)
          .forEach(loaded -> current.put(loaded.keyHash, loaded.elapsedMs));
    }
    if (current.equals(stored.get())) {
      return new CoordinatorResult<>(List.of());
    }
    // The next tick also repeats a failed write.
    scheduleTick();
    return new CoordinatorResult<>(List.of(LoadedTimersMessage.createRecord(current)));
  }
}
