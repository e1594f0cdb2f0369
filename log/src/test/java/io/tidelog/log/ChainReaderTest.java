package io.tidelog.log;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import io.tidelog.log.api.ReadablePartition;
import io.tidelog.metadata.model.Partition;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ChainReaderTest {
  /** The log publishes a view before it closes the partitions that the view takes away. */
  @Test
  void failsAsAFormerOwnerOnceTheViewHasNoTails() {
    var route = new Partition(/* partitionId= */ 1, /* leaderEpoch= */ 5, 1, null, 0, List.of());
    var reader =
        new ChainReader(
            createFake(ChainReader.Source.class, Map.of("findChain", route)),
            createFake(
                ReadablePartition.class,
                Map.of(
                    "getPartitionId", route.partitionId(),
                    "getLeaderEpoch", route.leaderEpoch(),
                    "getStatus", ReadablePartition.Status.ACTIVE)));

    assertInstanceOf(IOException.class, reader.readBatches(0, 1, 1, _ -> true).exceptionNow());
  }

  private static <T> T createFake(Class<T> type, Map<String, Object> resultsByMethodName) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> resultsByMethodName.get(method.getName())));
  }
}
