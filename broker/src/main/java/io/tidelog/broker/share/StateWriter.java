package io.tidelog.broker.share;

import io.tidelog.broker.group.ShareStateClient;
import io.tidelog.common.Scheduler;
import io.tidelog.rpc.EventLoopScheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.group.ShareStateCoordinator.Outcome;
import org.apache.kafka.coordinator.group.ShareStateCoordinator.Update;

/**
 * Stores the changed partitions of one share group. One call is in progress at a time, so a busier
 * group gets larger calls instead of more. Guarded by the share lock.
 */
final class StateWriter {
  private static final int MAX_CALL_BYTES = 256 << 10;
  private static final int UPDATE_OVERHEAD_BYTES = 100;
  private static final long RETRY_DELAY_MS = 50;

  private final ShareContext context;
  private final String groupId;
  private final SequencedSet<SharePartition> changedPartitions = new LinkedHashSet<>();
  private boolean busy;

  StateWriter(ShareContext context, String groupId) {
    this.context = context;
    this.groupId = groupId;
  }

  void addPartition(SharePartition partition) {
    changedPartitions.add(partition);
    if (!busy) {
      busy = true;
      context.scheduler().execute(this::startCall);
    }
  }

  private void startCall() {
    List<SharePartition> partitions = new ArrayList<>();
    List<Update> updates = new ArrayList<>();
    for (long sizeBytes = 0; sizeBytes < MAX_CALL_BYTES && !changedPartitions.isEmpty(); ) {
      SharePartition partition = changedPartitions.removeFirst();
      Update update = partition.beginWrite();
      if (update != null) {
        partitions.add(partition);
        updates.add(update);
        sizeBytes += UPDATE_OVERHEAD_BYTES + 3L * groupId.length() + update.state().runs().length;
      }
    }
    if (updates.isEmpty()) {
      busy = false;
      return;
    }
    CompletableFuture<List<Outcome>> call = context.stateStore().apply(groupId, updates);
    Scheduler.Timer timeout =
        context
            .scheduler()
            .scheduleMs(
                ShareStateClient.ATTEMPT_TIMEOUT_MS,
                () ->
                    call.complete(
                        Collections.nCopies(
                            updates.size(), Outcome.fromError(Errors.COORDINATOR_NOT_AVAILABLE))));
    context
        .scheduler()
        .onCompletion(
            call,
            outcomes -> {
              timeout.cancelTask();
              endCall(partitions, outcomes);
            },
            EventLoopScheduler::haltProcess);
  }

  private void endCall(List<SharePartition> partitions, List<Outcome> outcomes) {
    for (int index = 0; index < partitions.size(); index++) {
      partitions.get(index).endWrite(outcomes.get(index));
    }
    if (outcomes.stream().anyMatch(outcome -> outcome.errorCode() == Errors.NONE.code())) {
      startCall();
    } else {
      context.scheduler().scheduleMs(RETRY_DELAY_MS, this::startCall);
    }
  }
}
