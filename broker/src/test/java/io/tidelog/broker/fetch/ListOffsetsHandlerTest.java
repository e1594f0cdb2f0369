package io.tidelog.broker.fetch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.log.api.ReadablePartition;
import java.lang.reflect.Proxy;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;

class ListOffsetsHandlerTest {
  @Test
  void returnsAHighestTimestampThatWasConfirmedDuringTheSearch() {
    var search = new CompletableFuture<Optional<TimestampedOffset>>();
    var partition =
        (ReadablePartition)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReadablePartition.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "findMaxTimestamp" -> search;
                      case "getHighWatermark" -> search.isDone() ? 11L : 10L;
                      default -> throw new UnsupportedOperationException(method.getName());
                    });
    var expected = new TimestampedOffset(10, 1000, 0);

    var result =
        ListOffsetsHandler.searchTimestamp(partition, ListOffsetsRequest.MAX_TIMESTAMP, false);
    search.complete(Optional.of(expected));

    assertEquals(expected, result.resultNow());
  }
}
