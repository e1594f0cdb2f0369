package io.tidelog.controller.raft;

import io.tidelog.controller.mirror.ConsensusLog;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Ratis's settings. journal/decisions/controller-consensus.md explains the choices. */
final class RaftConfiguration {
  static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));
  static final int MAX_ENTRY_SIZE_BYTES = ConsensusLog.MAX_ENTRY_SIZE_BYTES + 1024;
  static final long HEARTBEAT_INTERVAL_MS = 100;

  private RaftConfiguration() {}

  static RaftProperties createProperties(Path dataDirectory, RaftOptions options) {
    // As a property's text, the path would be split at commas and have ${name} expanded.
    RaftProperties properties =
        new RaftProperties() {
          @Override
          public List<File> getFiles(String name, List<File> defaultValue) {
            return name.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
                ? List.of(dataDirectory.toFile())
                : super.getFiles(name, defaultValue);
          }
        };
    RaftConfigKeys.Rpc.setType(properties, new RaftRpcType());
    configureElections(properties, options.electionTimeoutMs());
    configureLog(properties);
    configureSnapshots(properties, options.snapshotIntervalEntries());
    return properties;
  }

  private static void configureElections(RaftProperties properties, long timeoutMs) {
    Rpc.setTimeoutMin(properties, toDuration(timeoutMs));
    Rpc.setTimeoutMax(properties, toDuration(timeoutMs * 3 / 2));
    LeaderElection.setLeaderStepDownWaitTime(properties, toDuration(timeoutMs));
  }

  private static void configureLog(RaftProperties properties) {
    // Ratis truncates the log at a damaged entry. A torn last entry was never acknowledged. Any
    // other
    // lost suffix comes back from a peer through the recovery barrier, or fails the mirror's check.
    Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.WARN_AND_RETURN);
    // Commit index entries would double the fsyncs. They only guard against an empty voter, as the
    // recovery barrier does.
    Log.setLogMetadataEnabled(properties, false);
    // Requests arrive one at a time, so a follower need not queue appends on another thread.
    Log.setAppendEntriesComposeEnabled(properties, false);
    Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_ENTRY_SIZE_BYTES));
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_ENTRY_SIZE_BYTES + 1024));
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("8MB"));
    Log.setSegmentCacheNumMax(properties, 2);
    Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf("32MB"));
    RaftServerConfigKeys.Write.setElementLimit(properties, 1024);
    RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf("32MB"));
    // No request is repeated under the same call id.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toDuration(1000));
  }

  private static void configureSnapshots(RaftProperties properties, int intervalEntries) {
    Snapshot.setAutoTriggerEnabled(properties, true);
    Snapshot.setAutoTriggerThreshold(properties, intervalEntries);
    Snapshot.setRetentionFileNum(properties, 2);
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("2MB"));
    // A controller that is down must not keep the others from purging their logs.
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgePreservationLogNum(properties, intervalEntries / 2);
    Log.setPurgeGap(properties, 1);
  }

  private static TimeDuration toDuration(long durationMs) {
    return TimeDuration.valueOf(durationMs, TimeUnit.MILLISECONDS);
  }
}
