package io.tidelog.broker.network;

import org.apache.kafka.common.requests.RequestContext;

/** The quota on the thread time of a client's requests. */
@FunctionalInterface
public interface RequestQuota {
  /** Counts {@code durationNs} against the quota, and returns the throttle time in milliseconds. */
  int chargeThreadTime(RequestContext context, long durationNs);
}
