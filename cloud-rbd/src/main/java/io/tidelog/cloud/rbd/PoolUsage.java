package io.tidelog.cloud.rbd;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tidelog.cloud.volume.ServiceDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;

/** Reads the JSON output of {@code ceph df detail}. */
final class PoolUsage {
  private static final JsonMapper MAPPER = new JsonMapper();

  private PoolUsage() {}

  /** Returns empty if the pool is not listed, as in a cluster without a Ceph manager. */
  static Optional<ServiceDisk> parseDisk(byte[] json, String poolName) {
    try {
      return MAPPER
          .readTree(json)
          .path("pools")
          .valueStream()
          .filter(pool -> pool.path("name").asText().equals(poolName))
          .map(pool -> createDisk(pool.path("stats")))
          .findFirst();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** max_avail accounts for the replicas and for the fullest OSD's limit, but not for a quota. */
  private static ServiceDisk createDisk(JsonNode statistics) {
    long storedBytes = statistics.required("stored").asLong();
    long availableBytes = statistics.required("max_avail").asLong();
    long quotaBytes = statistics.required("quota_bytes").asLong();
    if (quotaBytes > 0) {
      availableBytes = Math.clamp(quotaBytes - storedBytes, 0, availableBytes);
    }
    return new ServiceDisk(
        storedBytes + availableBytes, availableBytes, storedBytes, /* preallocates= */ false, "");
  }
}
