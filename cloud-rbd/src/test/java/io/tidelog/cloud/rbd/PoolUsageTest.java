package io.tidelog.cloud.rbd;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cloud.volume.ServiceDisk;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PoolUsageTest {
  /** From Ceph 16.2.15, without most fields. */
  private static byte[] createOutput(long quotaBytes) {
    return """
      {"stats": {"total_bytes": 12884901888, "total_avail_bytes": 11970600960},
       "pools": [
        {"name": ".rgw.root", "id": 2, "stats": {"stored": 1323, "max_avail": 1, "quota_bytes": 0}},
        {"name": "tidelog", "id": 1,
         "stats": {"stored": 19, "bytes_used": 12288, "max_avail": 3775451904, "quota_bytes": %d}}]}
      """
        .formatted(quotaBytes)
        .getBytes(UTF_8);
  }

  @ParameterizedTest
  @CsvSource({"0, 3775451904", "1000, 981", "10, 0", "9000000000, 3775451904"})
  void limitsTheFreeSpaceToTheQuota(long quotaBytes, long expectedBytes) {
    assertEquals(
        Optional.of(expectedBytes),
        PoolUsage.parseDisk(createOutput(quotaBytes), "tidelog").map(ServiceDisk::availableBytes));
  }

  @Test
  void reportsNoSpaceFigureWithoutACephManager() {
    byte[] output = "{\"stats\": {\"total_bytes\": 0}, \"pools\": []}".getBytes(UTF_8);

    assertEquals(Optional.empty(), PoolUsage.parseDisk(output, "tidelog"));
  }
}
