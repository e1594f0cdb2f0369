package org.apache.kafka.coordinator.group;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage;
import org.junit.jupiter.api.Test;

class GroupSizesTest {
  @Test
  void countsATransactionalOffsetAsAPlainOneAfterItsMarker() {
    var plain = new ShardFixture();
    var transactional = new ShardFixture();
    plain.shard.onLoaded(CoordinatorMetadataImage.EMPTY);
    transactional.shard.onLoaded(CoordinatorMetadataImage.EMPTY);
    plain.commitOffset(1, -1);
    long expectedBytes = plain.budget.usage.getHeapBytes();

    for (TransactionResult result :
        List.of(TransactionResult.COMMIT, TransactionResult.ABORT, TransactionResult.COMMIT)) {
      transactional.sendTransactionalOffset(2);
      transactional.sendTransactionalOffset(3);
      assertTrue(transactional.budget.usage.getHeapBytes() > expectedBytes);
      transactional.endTransaction(result);
      assertEquals(expectedBytes, transactional.budget.usage.getHeapBytes());
    }
  }
}
