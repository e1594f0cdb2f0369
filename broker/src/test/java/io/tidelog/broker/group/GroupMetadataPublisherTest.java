package io.tidelog.broker.group;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.common.ManualScheduler;
import io.tidelog.metadata.model.ClusterView;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.junit.jupiter.api.Test;

class GroupMetadataPublisherTest {
  @Test
  void reportsTheCauseOfFailedCoordinatorStartAndNeverBecomesReady() {
    var coordinator = new CompletableFuture<GroupCoordinator>();
    var cause = new NoClassDefFoundError("assignor");
    var publisher =
        new GroupMetadataPublisher(
            coordinator, () -> ClusterView.EMPTY, Runnable::run, new ManualScheduler());
    publisher.schedulePublication();
    coordinator.completeExceptionally(cause);

    assertEquals(
        cause,
        assertThrows(CompletionException.class, publisher.getFailure()::join)
            .getCause()
            .getCause());
    assertFalse(publisher.getReadiness().isDone());
  }
}
