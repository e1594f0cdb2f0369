package io.tidelog.history.maintenance;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.common.settings.Setting;
import io.tidelog.history.cleaner.CleanedOutput;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.format.ObjectBuilder;
import io.tidelog.history.format.ObjectContent;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.io.BlockReader;
import io.tidelog.history.io.ObjectWriter;
import io.tidelog.metadata.history.ObjectId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * What one job needs. Its steps run one after another, on the executor.
 *
 * @param timeMs the cluster time at which the job was planned
 */
record JobContext(
    HistoryContext history,
    ObjectStore store,
    BlockReader reader,
    ExtentLoader extentLoader,
    ObjectWriter writer,
    RewriteLimiter rewriteLimiter,
    long brokerEpoch,
    long timeMs) {
  Executor getExecutor() {
    return history.executor();
  }

  <T> T getSetting(Setting<T> setting) {
    return history.settings().getValue(setting);
  }

  ObjectBuilder startObject(ObjectFooter.Kind kind) {
    return new ObjectBuilder(
        history.allocateObjectId(brokerEpoch), kind, history.createCompressor());
  }

  /** Writes an object that a usage table will list, and adds it to {@code changes}. */
  CompletableFuture<Void> writeCountedObject(ObjectContent content, UsageChanges changes) {
    changes.addChange(content.getUsage());
    return writer.writeObject(content);
  }

  CleanedOutput createCleanedOutput(UsageChanges changes) {
    return new CleanedOutput(
        history.settings(),
        () -> startObject(ObjectFooter.Kind.DATA),
        content -> writeCountedObject(content, changes));
  }

  /** Deletes at most 1,000 objects, and counts them under the label {@code reason}. */
  CompletableFuture<Void> deleteObjects(List<ObjectId> objectIds, String reason) {
    return history
        .trackRequest(
            MaintenanceRunner.PURPOSE,
            "delete",
            0,
            store.deleteObjects(objectIds.stream().map(history::formatKey).toList()))
        .thenRun(
            () -> history.metrics().deletedObjects().labelValues(reason).inc(objectIds.size()));
  }
}
