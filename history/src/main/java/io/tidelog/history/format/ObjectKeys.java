package io.tidelog.history.format;

import static io.tidelog.common.Invariants.checkState;

import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.Shards;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Maps object ids to keys of the form {@code CLUSTER/log/SHARD/EPOCH-SEQUENCE}. The numbers are
 * fixed-width hexadecimal, so a shard's keys are listed in the order of their ids.
 */
public final class ObjectKeys {
  private static final Pattern KEY_SUFFIX =
      Pattern.compile(".*/log/[0-9a-f]{2}/([0-7][0-9a-f]{15})-([0-7][0-9a-f]{15})");
  private static final HexFormat HEX = HexFormat.of();

  private ObjectKeys() {}

  public static String formatPrefix(String clusterId, int shard) {
    checkState(!clusterId.isEmpty(), "The clusterId is not known yet");
    return clusterId + "/log/" + HEX.toHexDigits((byte) shard) + "/";
  }

  public static String formatKey(String clusterId, ObjectId objectId) {
    return formatPrefix(clusterId, objectId.getShard(Shards.MIN_COUNT))
        + HEX.toHexDigits(objectId.writerEpoch())
        + "-"
        + HEX.toHexDigits(objectId.sequence());
  }

  /** Returns the id of a key that {@link #formatKey} can produce, or else null. */
  public static @Nullable ObjectId parseKey(String key) {
    Matcher matcher = KEY_SUFFIX.matcher(key);
    if (!matcher.matches()) {
      return null;
    }
    var objectId =
        new ObjectId(Long.parseLong(matcher.group(1), 16), Long.parseLong(matcher.group(2), 16));
    return HexFormat.fromHexDigits(key, matcher.start(1) - 3, matcher.start(1) - 1)
            == objectId.getShard(Shards.MIN_COUNT)
        ? objectId
        : null;
  }
}
