package io.tidelog.broker.diagnostics;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.diagnostics.Diagnostics.Rebalance;
import io.tidelog.broker.limits.RateLimitedLogger;
import io.tidelog.broker.network.ApiHandler;
import io.tidelog.metadata.model.Actor;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData;
import org.slf4j.LoggerFactory;

/** The latest rebalances of the groups that this broker coordinates. Thread-safe. */
public final class RebalanceHistory {
  static final int MAX_REBALANCE_COUNT = 1024;
  private static final int MAX_REASON_LENGTH = 400;
  private static final int MAX_SERIES_COUNT = 100;
  private static final int MAX_MEMBER_COUNT = 4096;
  private static final Pattern MEMBER_ID = Pattern.compile("(?<=[Mm]ember )[^ ]+|^[^ :]+(?=:)");
  private static final RateLimitedLogger LOG =
      new RateLimitedLogger(LoggerFactory.getLogger(RebalanceHistory.class));

  private final LongSupplier clockMs;
  private final Counter rebalanceCount;

  @GuardedBy("this")
  private final ArrayDeque<Rebalance> rebalances = new ArrayDeque<>();

  /** The ids of the newer group protocols are random, so they do not tell the client. */
  @GuardedBy("this")
  private final LinkedHashMap<String, String> clientByMemberId = new LinkedHashMap<>();

  public RebalanceHistory(LongSupplier clockMs, PrometheusRegistry registry) {
    this.clockMs = clockMs;
    rebalanceCount =
        Counter.builder()
            .name("tidelog_group_rebalances_total")
            .help("Rebalances of all groups")
            .withoutExemplars()
            .register(registry);
    GaugeWithCallback.builder()
        .name("tidelog_group_recent_rebalances")
        .help("Rebalances in the last 10 minutes, for the 100 groups with the most")
        .labelNames("group")
        .callback(
            callback ->
                listRecent().stream()
                    .collect(Collectors.groupingBy(Rebalance::groupId, Collectors.counting()))
                    .entrySet()
                    .stream()
                    .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                    .limit(MAX_SERIES_COUNT)
                    .forEach(entry -> callback.call((double) entry.getValue(), entry.getKey())))
        .register(registry);
  }

  /** Notes the client of each member that joins through {@code handler}. */
  public ApiHandler wrapHeartbeats(ApiHandler handler) {
    return request -> {
      switch (request.body().data()) {
        case ConsumerGroupHeartbeatRequestData data when data.memberEpoch() == 0 ->
            recordMember(data.memberId(), request.getActor());
        case StreamsGroupHeartbeatRequestData data when data.memberEpoch() == 0 ->
            recordMember(data.memberId(), request.getActor());
        case ShareGroupHeartbeatRequestData data when data.memberEpoch() == 0 ->
            recordMember(data.memberId(), request.getActor());
        default -> {}
      }
      return handler.handleRequest(request);
    };
  }

  private synchronized void recordMember(String memberId, Actor client) {
    clientByMemberId.putLast(
        ClientCounters.truncateText(memberId),
        ClientCounters.truncateText(client.clientId()) + " at " + client.address());
    if (clientByMemberId.size() > MAX_MEMBER_COUNT) {
      clientByMemberId.pollFirstEntry();
    }
  }

  private synchronized String describeMember(String reason) {
    for (Matcher matcher = MEMBER_ID.matcher(reason); matcher.find(); ) {
      String client = clientByMemberId.get(matcher.group());
      if (client != null) {
        return "Client " + client + ": ";
      }
    }
    return "";
  }

  public void recordRebalance(String groupId, String reason) {
    String shortReason = reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH));
    var rebalance =
        new Rebalance(
            clockMs.getAsLong(),
            ClientCounters.truncateText(groupId),
            describeMember(shortReason) + shortReason);
    rebalanceCount.inc();
    LOG.logEvent(
        groupId, () -> "Group " + rebalance.groupId() + " rebalances: " + rebalance.reason());
    synchronized (this) {
      rebalances.add(rebalance);
      if (rebalances.size() > MAX_REBALANCE_COUNT) {
        rebalances.removeFirst();
      }
    }
  }

  /** Returns the oldest first. */
  synchronized List<Rebalance> listRecent() {
    long minTimeMs = clockMs.getAsLong() - Diagnostics.REBALANCE_WINDOW_MS;
    return rebalances.stream().filter(rebalance -> rebalance.timeMs() >= minTimeMs).toList();
  }
}
