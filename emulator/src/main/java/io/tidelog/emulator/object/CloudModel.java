package io.tidelog.emulator.object;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.cloud.s3.ObjectServiceSettings;
import io.tidelog.common.TokenBucket;
import io.tidelog.common.settings.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** S3's latency, request limits and faults. Thread-safe; delays block the calling thread. */
final class CloudModel {
  private static final double LATENCY_SIGMA = 0.3;

  /** A token bucket that holds one second's worth of requests. */
  private static final class RequestLimit {
    @GuardedBy("this")
    private final TokenBucket tokens;

    RequestLimit(int requestsPerSecond) {
      tokens = new TokenBucket(requestsPerSecond, requestsPerSecond, System.nanoTime());
    }

    /** One token admits all {@code count} requests; the others become a debt. */
    synchronized void admitRequests(int count) {
      long timeNs = System.nanoTime();
      if (!tokens.tryTakeToken(timeNs)) {
        throw createSlowDown();
      }
      var _ = tokens.reserveTokens(count - 1L, timeNs);
    }
  }

  private final int medianLatencyMs;
  private final long connectionBytesPerSecond;
  private final RequestLimit writeLimit;
  private final RequestLimit readLimit;
  private final Map<ObjectFault, Double> probabilityByFault = new ConcurrentHashMap<>();

  CloudModel(Settings settings) {
    medianLatencyMs = settings.getValue(ObjectServiceSettings.LATENCY_MS);
    connectionBytesPerSecond = settings.getValue(ObjectServiceSettings.CONNECTION_BYTES_PER_SECOND);
    writeLimit = new RequestLimit(settings.getValue(ObjectServiceSettings.WRITES_PER_SECOND));
    readLimit = new RequestLimit(settings.getValue(ObjectServiceSettings.READS_PER_SECOND));
    for (ObjectFault fault :
        List.of(
            ObjectFault.STALL,
            ObjectFault.TRUNCATED_BODY,
            ObjectFault.LOST_RESPONSE,
            ObjectFault.LATE_PUT)) {
      setFaultProbability(fault, settings.getValue(ObjectServiceSettings.FAULTS_PER_MILLION) / 1e6);
    }
  }

  void setFaultProbability(ObjectFault fault, double probability) {
    probabilityByFault.put(fault, probability);
  }

  boolean drawFault(ObjectFault fault) {
    return ThreadLocalRandom.current().nextDouble() < probabilityByFault.getOrDefault(fault, 0.0);
  }

  /** Throws the error of an injected outage or throttle. */
  void checkAvailability() {
    if (drawFault(ObjectFault.UNAVAILABLE)) {
      throw new S3Error(503, "ServiceUnavailable", "Injected fault UNAVAILABLE");
    }
    if (drawFault(ObjectFault.THROTTLE)) {
      throw createSlowDown();
    }
  }

  void admitWrites(int keyCount) {
    writeLimit.admitRequests(keyCount);
  }

  void admitRead() {
    readLimit.admitRequests(1);
  }

  void waitForLatency() throws InterruptedException {
    Thread.sleep(
        Duration.ofNanos(
            (long)
                (medianLatencyMs
                    * 1e6
                    * Math.exp(LATENCY_SIGMA * ThreadLocalRandom.current().nextGaussian()))));
    if (drawFault(ObjectFault.STALL)) {
      waitForStall();
    }
  }

  void waitForStall() throws InterruptedException {
    Thread.sleep(ThreadLocalRandom.current().nextLong(1000, 5000));
  }

  /** Waits until a transfer that began at {@code startTimeNs} may have moved {@code sizeBytes}. */
  void waitForTransfer(long startTimeNs, long sizeBytes) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(
        startTimeNs + (long) (sizeBytes * 1e9 / connectionBytesPerSecond) - System.nanoTime());
  }

  private static S3Error createSlowDown() {
    return new S3Error(503, "SlowDown", "Reduce the request rate");
  }
}
