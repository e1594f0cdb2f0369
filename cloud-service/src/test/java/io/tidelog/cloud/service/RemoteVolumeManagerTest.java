package io.tidelog.cloud.service;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RemoteVolumeManagerTest {
  @Test
  void spreadsConsecutiveVolumesEvenlyOverNodes() {
    var countByNode =
        IntStream.rangeClosed(1, 120)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    number -> RemoteVolumeManager.selectNodeIndex("a-cluster-" + number, 30),
                    Collectors.counting()));
    assertEquals(Collections.nCopies(30, 4L), List.copyOf(countByNode.values()));
  }
}
