package io.tidelog.controller.raft;

import static io.tidelog.controller.QuorumFixtures.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.rpc.RpcClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotInstallationTest {
  private static final long TERM = 100;
  private static final long CALL_TIMEOUT_MS = 60_000;

  /** A leader that takes a snapshot just after it has sent one sends the follower a second one. */
  @Test
  void loadsSnapshotThatArrivesWhileAnotherIsLoading(@TempDir Path directory) {
    try (var quorum = new TestQuorum(directory, 3)) {
      quorum.startMembers(0, 1, 2);
      quorum.commitKey("entry", 0);
      quorum.awaitKey("entry");
      quorum.stopMembers(1, 2);
      TestQuorum.Member member = quorum.getMember(0);

      member.loadPermit.acquireUninterruptibly();
      boolean accepted;
      try {
        assertTrue(sendSnapshot(quorum, 1000, "first"));
        waitUntil(member.loadPermit::hasQueuedThreads);
        accepted = sendSnapshot(quorum, 2000, "second");
      } finally {
        member.loadPermit.release();
      }
      waitUntil(() -> accepted || sendSnapshot(quorum, 2000, "second"));

      waitUntil(() -> member.raft.getStatus().appliedIndex() == 2000);
      assertEquals(Set.of("second"), member.keys);
    }
  }

  /** A leader repeats a transfer that fails, for example on a full disk, under a new request id. */
  @Test
  void deletesTheFilesOfIncompleteTransfers(@TempDir Path directory) throws IOException {
    try (var quorum = new TestQuorum(directory, 3)) {
      quorum.startMembers(0, 1, 2);
      quorum.commitKey("entry", 0);
      quorum.awaitKey("entry");
      quorum.stopMembers(1, 2);

      assertTrue(sendFirstChunk(quorum, 1000, "incomplete", false));
      assertTrue(sendFirstChunk(quorum, 1000, "incomplete", false));
      assertTrue(sendSnapshot(quorum, 1000, "complete"));

      waitUntil(() -> quorum.getMember(0).keys.contains("complete"));
      String fileName = SimpleStateMachineStorage.getSnapshotFileName(TERM, 1000);
      quorum.stopMembers(0);
      try (Stream<Path> files = Files.walk(quorum.getDirectory(0))) {
        assertEquals(1, files.filter(file -> file.endsWith(fileName)).count());
      }
    }
  }

  private static boolean sendSnapshot(TestQuorum quorum, long index, String key) {
    return sendFirstChunk(quorum, index, key, true);
  }

  /** Acts as the leader 1, and returns whether member 0 answered without an error. */
  private static boolean sendFirstChunk(TestQuorum quorum, long index, String key, boolean done) {
    ByteString data = ByteString.copyFromUtf8(key);
    var file =
        FileChunkProto.newBuilder()
            .setFilename("sm/" + SimpleStateMachineStorage.getSnapshotFileName(TERM, index))
            .setTotalSize(data.size())
            .setFileDigest(ByteString.copyFrom(MD5FileUtil.newMD5().digest(data.toByteArray())))
            .setData(data)
            .setDone(done);
    byte[] request =
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(ByteString.copyFromUtf8("1"))
                    .setReplyId(ByteString.copyFromUtf8("0"))
                    .setRaftGroupId(
                        RaftGroupIdProto.newBuilder()
                            .setId(RaftConfiguration.GROUP_ID.toByteString()))
                    .setCallId(index))
            .setLeaderTerm(TERM)
            .setSnapshotChunk(
                InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
                    .setRequestId(UUID.randomUUID().toString())
                    .setTermIndex(TermIndexProto.newBuilder().setTerm(TERM).setIndex(index))
                    .addFileChunks(file)
                    .setTotalSize(data.size())
                    .setDone(done))
            .build()
            .toByteArray();
    try (var client = new RpcClient(quorum.getMember(0).group.next(), quorum.getSettings(1))) {
      return client
          .callMethod(
              quorum.addresses.getFirst(), RaftProtocol.INSTALL_SNAPSHOT, request, CALL_TIMEOUT_MS)
          .handle((_, error) -> error == null)
          .join();
    }
  }
}
