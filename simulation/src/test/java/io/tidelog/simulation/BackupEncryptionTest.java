package io.tidelog.simulation;

import static io.tidelog.simulation.SimulatedLeader.CLUSTER_SECRET;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.CredentialCipher;
import io.tidelog.controller.backup.BackupStore;
import io.tidelog.controller.mirror.MirrorRestore;
import io.tidelog.metadata.model.EntrySizes;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupEncryptionTest {
  private static final String KEY = EntrySizes.CREDENTIAL_KEY_PREFIX + "alice";
  private static final String HASH = "the salted hash of a password";

  private final SimulatedCluster cluster = new Scenario(1, 1).cluster;

  @BeforeEach
  void loseControllersAfterABackup() {
    cluster.submitCommand(
        new TopicCommand.UpdateEntries(Map.of(KEY, HASH.getBytes(ISO_8859_1)), List.of()));
    cluster.getScheduler().runFor(70_000);
    cluster.getController().loseDisks(0);
  }

  @Test
  void aRestoreDuringARotationRecoversCredentialsThatNoObjectReveals() {
    var restored = awaitResult(createRestore("new secret", CLUSTER_SECRET).restoreState(false));

    assertHasCredential(restored.replay());
    assertTrue(new String(restored.snapshot(), ISO_8859_1).contains(HASH));
    assertHasCredential(awaitResult(createRestore("new secret", "").inspectMirror()));
    var store = new BackupStore(cluster.getObjects(), Runnable::run);
    var objects = new ArrayList<>(awaitResult(store.listGenerations()).values());
    objects.add(awaitResult(store.listBackups()).getLast().getObject());
    for (var object : objects) {
      String snapshot = new String(awaitResult(store.readBackup(object)).snapshot(), ISO_8859_1);
      assertFalse(snapshot.contains(HASH), object.key());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "another secret"})
  void aRestoreWithoutTheSecretRefusesUnlessItMayDiscardTheCredentials(String secret) {
    MirrorRestore restore = createRestore(secret, "");

    var error =
        assertThrows(CompletionException.class, () -> awaitResult(restore.restoreState(true)));
    assertTrue(error.getMessage().contains("cluster.previous.secret"), error.getMessage());
    assertFalse(cluster.getObjects().getKeys().contains("controller-generations/1"));

    restore.acceptCredentialLoss();
    MirrorRestore.Replay replay = awaitResult(restore.restoreState(false)).replay();
    assertTrue(replay.lossless());
    assertEquals(Map.of(), replay.clusterState().getCredentialEntries());
  }

  private static void assertHasCredential(MirrorRestore.Replay replay) {
    assertArrayEquals(
        HASH.getBytes(ISO_8859_1), replay.clusterState().getCredentialEntries().get(KEY));
  }

  private MirrorRestore createRestore(String secret, String previousSecret) {
    return new MirrorRestore(
        SimulatedLeader.createContext(
            cluster,
            cluster.createProcess("restore"),
            cluster.getVolumes().createHost("restore"),
            new CredentialCipher(secret, previousSecret)),
        null);
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    return cluster.getScheduler().awaitResult(future);
  }
}
