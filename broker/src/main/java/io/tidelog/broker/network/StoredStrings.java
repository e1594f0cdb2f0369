package io.tidelog.broker.network;

import io.netty.buffer.ByteBufUtil;
import java.util.Set;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.ShareGroupHeartbeatRequest;
import org.apache.kafka.common.requests.StreamsGroupHeartbeatRequest;
import org.jspecify.annotations.Nullable;

/**
 * Refuses to store a string that a record or another client's response could not encode. A parsed
 * string can exceed the protocol's limit, because each byte that is not UTF-8 becomes three.
 */
public final class StoredStrings {
  private static final int MAX_SIZE_BYTES = Short.MAX_VALUE;

  /** A member id is the instance id or client id, a hyphen and a UUID. */
  private static final int MAX_MEMBER_PREFIX_BYTES = MAX_SIZE_BYTES - 37;

  private static final Set<ApiKeys> STORING_APIS =
      Set.of(
          ApiKeys.JOIN_GROUP,
          ApiKeys.CONSUMER_GROUP_HEARTBEAT,
          ApiKeys.STREAMS_GROUP_HEARTBEAT,
          ApiKeys.SHARE_GROUP_HEARTBEAT,
          ApiKeys.ALTER_SHARE_GROUP_OFFSETS,
          ApiKeys.OFFSET_COMMIT,
          ApiKeys.TXN_OFFSET_COMMIT,
          ApiKeys.INIT_PRODUCER_ID,
          ApiKeys.CREATE_ACLS,
          ApiKeys.ALTER_CONFIGS,
          ApiKeys.INCREMENTAL_ALTER_CONFIGS,
          ApiKeys.ALTER_CLIENT_QUOTAS,
          ApiKeys.ALTER_USER_SCRAM_CREDENTIALS);

  private StoredStrings() {}

  /**
   * Returns whether a listing can contain {@code name}, which an earlier release may have stored.
   */
  public static boolean isEncodable(String name) {
    return ByteBufUtil.utf8Bytes(name) <= MAX_SIZE_BYTES;
  }

  static void verifyRequest(RequestCodec.ParsedRequest request) {
    if (STORING_APIS.contains(request.body().apiKey())) {
      verifySize("A string of the request", request.maxStringBytes(), MAX_SIZE_BYTES);
    }
    switch (request.body()) {
      case JoinGroupRequest join -> {
        verifyMemberPrefix("client.id", request.context().clientId());
        verifyMemberPrefix("group.instance.id", join.data().groupInstanceId());
      }
      case ConsumerGroupHeartbeatRequest _,
          StreamsGroupHeartbeatRequest _,
          ShareGroupHeartbeatRequest _ ->
          verifyMemberPrefix("client.id", request.context().clientId());
      default -> {}
    }
  }

  private static void verifyMemberPrefix(String name, @Nullable String value) {
    if (value != null) {
      verifySize(name, ByteBufUtil.utf8Bytes(value), MAX_MEMBER_PREFIX_BYTES);
    }
  }

  private static void verifySize(String name, int sizeBytes, int limitBytes) {
    if (sizeBytes > limitBytes) {
      throw new InvalidRequestException(
          "%s has sizeBytes=%d as UTF-8; the limit is %d".formatted(name, sizeBytes, limitBytes));
    }
  }
}
