package io.tidelog.broker.fetch;

import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.Connection;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.broker.security.DataRequestAuthorizer;
import org.jspecify.annotations.Nullable;

/** The fields of a Fetch request that precede its topics. Reused by one connection. */
final class FetchRequest {
  static final short MIN_VERSION = 4;
  static final short MAX_VERSION = 18;
  static final short FIRST_LOG_START_OFFSET_VERSION = 5;
  static final short FIRST_SESSION_VERSION = 7;
  static final short FIRST_LEADER_EPOCH_VERSION = 9;
  static final short FIRST_READ_REPLICA_VERSION = 11;
  static final short FIRST_FLEXIBLE_VERSION = 12;
  static final short FIRST_HINT_VERSION = 16;

  /** The session epoch of a full request that creates a session. */
  static final int INITIAL_EPOCH = 0;

  /** The session epoch of a full request that creates no session. */
  static final int FINAL_EPOCH = -1;

  private static final short LAST_REPLICA_ID_VERSION = 14;
  private static final byte READ_COMMITTED = 1;

  final Connection connection;
  final DataRequestAuthorizer guard;

  short version;
  int correlationId;
  int maxWaitMs;
  int minBytes;
  int maxBytes;
  boolean readCommitted;

  /** Whether the broker lacks evidence that it still owns its partitions. */
  boolean mayBeFenced;

  /** When the request started. */
  long startNs;

  /** Whether the latest evaluation waits for a reader's poll of an owner. */
  boolean awaitsRefresh;

  /**
   * The entry whose error carries the client's notice to refresh its metadata, until it is sent.
   */
  @Nullable FetchEntry noticeEntry;

  int sessionId;
  int sessionEpoch;

  FetchRequest(Connection connection, DataRequestAuthorizer guard) {
    this.connection = connection;
    this.guard = guard;
  }

  void parseFields(short version, int correlationId, WireReader reader, int brokerMaxBytes) {
    this.version = version;
    noticeEntry = null;
    this.correlationId = correlationId;
    reader.skipNullableString();
    reader.setFlexible(version >= FIRST_FLEXIBLE_VERSION);
    reader.skipTaggedFields();
    if (version <= LAST_REPLICA_ID_VERSION) {
      reader.skipBytes(Integer.BYTES);
    }
    maxWaitMs = reader.readInt();
    minBytes = reader.readInt();
    maxBytes = Math.clamp(reader.readInt(), 0, brokerMaxBytes);
    readCommitted = reader.readByte() == READ_COMMITTED;
    sessionId = version >= FIRST_SESSION_VERSION ? reader.readInt() : 0;
    sessionEpoch = version >= FIRST_SESSION_VERSION ? reader.readInt() : FINAL_EPOCH;
  }

  /** Tests a trait that depends on the Fetch request. */
  boolean hasTrait(ClientTrait trait, FetchEntry entry) {
    return sessionEpoch == FINAL_EPOCH
        && entry.expectedLeaderEpoch < 0
        && connection
            .getClient()
            .getProfile()
            .hasSessionlessFetchTrait(trait, version, entry.requestHasLogStartOffset);
  }

  /** Returns whether the request, and so its response, lists every partition. */
  boolean isFull() {
    return sessionEpoch == INITIAL_EPOCH || sessionEpoch == FINAL_EPOCH;
  }
}
