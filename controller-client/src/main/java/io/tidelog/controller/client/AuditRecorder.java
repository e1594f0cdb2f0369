package io.tidelog.controller.client;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.common.TokenBucket;
import io.tidelog.metadata.model.Actor;
import io.tidelog.metadata.model.AuditEvent;
import io.tidelog.metadata.model.AuditEvent.Category;
import io.tidelog.metadata.model.AuditEvent.Change;
import io.tidelog.metadata.protocol.AuditCommand;
import io.tidelog.metadata.protocol.ControllerClient;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Sends the audit events that no command causes to the controller leader, one batch at a time. It
 * merges equal events and counts those beyond its limits, so a flood has a bounded cost. Events are
 * lost if the process ends before a leader has stored them. Thread-safe.
 */
public final class AuditRecorder {
  static final int MAX_PENDING_CHANGE_COUNT = 256;
  static final int MAX_PENDING_OTHER_COUNT = 16;
  private static final int CHANGES_PER_SECOND = 1;
  private static final long OTHER_DELAY_MS = 3000;
  private static final Change OMITTED = new Change("Further events", "", null, null);

  private final ControllerClient client;
  private final Executor delayedExecutor;

  @GuardedBy("this")
  private final Map<Category, Map<AuditEvent, Integer>> countsByCategory =
      new EnumMap<>(Category.class);

  /** Limits the changes that are listed, and so the batches that are sent without a delay. */
  @GuardedBy("this")
  private final TokenBucket changeTokens =
      new TokenBucket(CHANGES_PER_SECOND, MAX_PENDING_CHANGE_COUNT, System.nanoTime());

  @GuardedBy("this")
  private boolean hasListedChange;

  @GuardedBy("this")
  private boolean sending;

  @GuardedBy("this")
  private boolean scheduled;

  public AuditRecorder(ControllerClient client) {
    this(client, CompletableFuture.delayedExecutor(OTHER_DELAY_MS, TimeUnit.MILLISECONDS));
  }

  /** {@code delayedExecutor} limits the rate of batches without a listed CHANGE. */
  AuditRecorder(ControllerClient client, Executor delayedExecutor) {
    this.client = client;
    this.delayedExecutor = delayedExecutor;
  }

  /** Does not block. */
  public synchronized void recordEvent(AuditEvent event) {
    Map<AuditEvent, Integer> counts =
        countsByCategory.computeIfAbsent(event.category(), _ -> new LinkedHashMap<>());
    AuditEvent key = event.normalize(0, "");
    int maxCount =
        event.category() == Category.CHANGE ? MAX_PENDING_CHANGE_COUNT : MAX_PENDING_OTHER_COUNT;
    if ((counts.size() >= maxCount && !counts.containsKey(key))
        || (event.category() == Category.CHANGE && !changeTokens.tryTakeToken(System.nanoTime()))) {
      key = new AuditEvent(event.category(), Actor.NODE, OMITTED);
    } else if (event.category() == Category.CHANGE) {
      hasListedChange = true;
    }
    counts.merge(key, 1, Integer::sum);
    scheduleBatch();
  }

  private synchronized void scheduleBatch() {
    if (hasListedChange) {
      sendBatch();
    } else if (!scheduled && !countsByCategory.isEmpty()) {
      scheduled = true;
      delayedExecutor.execute(this::sendScheduledBatch);
    }
  }

  private synchronized void sendScheduledBatch() {
    scheduled = false;
    sendBatch();
  }

  private synchronized void sendBatch() {
    if (sending || countsByCategory.isEmpty()) {
      return;
    }
    List<AuditEvent> events = new ArrayList<>();
    countsByCategory
        .values()
        .forEach(counts -> counts.forEach((event, count) -> events.add(event.withCount(count))));
    countsByCategory.clear();
    hasListedChange = false;
    sending = true;
    var _ =
        client
            .submitCommand(new AuditCommand.RecordEvents(events), Actor.NODE)
            .whenComplete((_, _) -> finishBatch());
  }

  private synchronized void finishBatch() {
    sending = false;
    scheduleBatch();
  }
}
