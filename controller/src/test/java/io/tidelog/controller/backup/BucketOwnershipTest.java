package io.tidelog.controller.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.cloud.object.BucketMarkers;
import io.tidelog.cloud.object.BucketMismatchException;
import io.tidelog.cloud.object.BucketProbes;
import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.object.FakeObjectStore;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.ObjectStore.ObjectPage;
import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.cloud.object.ObjectStoreException.Kind;
import io.tidelog.cloud.object.VerifiedObjectStore;
import io.tidelog.common.ManualScheduler;
import io.tidelog.metadata.state.SnapshotImage;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An endpoint list is a string of server indexes. Server 3 is not the cluster's. */
final class BucketOwnershipTest {
  private static final String CLUSTER_ID = "production";
  private static final String CLUSTER_ENDPOINTS = "012";
  private static final BackupStore.Backup BACKUP =
      new BackupStore.Backup(0, CLUSTER_ID.getBytes(UTF_8));
  private static final SnapshotImage SNAPSHOT = output -> output.write(BACKUP.snapshot());
  private static final ByteArrayBody BODY = new ByteArrayBody(new byte[0]);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<FakeObjectStore> servers =
      Stream.generate(() -> new FakeObjectStore(scheduler, new SplittableRandom(1)))
          .limit(4)
          .toList();

  @BeforeEach
  void storeFirstGeneration() {
    scheduler.awaitResult(openBackups(CLUSTER_ENDPOINTS).putGenerationIfAbsent(0, BACKUP));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"3", "312", "032", "013", "021", "102", "210", "0", "1", "2", "01", "0123"})
  void neitherAControllerNorABrokerUsesAnotherEndpointList(String endpoints) {
    scheduler.awaitResult(writeMarkers(CLUSTER_ENDPOINTS, CLUSTER_ID));
    scheduler.awaitResult(openBackups(CLUSTER_ENDPOINTS).replaceBackup(CLUSTER_ID, 1, 0, SNAPSHOT));
    List<List<String>> expectedKeys = listKeys();

    assertMismatch(writeMarkers(endpoints, CLUSTER_ID));
    assertMismatch(openBackups(endpoints).replaceBackup(CLUSTER_ID, 2, 0, SNAPSHOT));
    assertFailure(Kind.DENIED, openVerifiedStore(endpoints).listObjects("", null));
    assertEquals(expectedKeys, listKeys());
  }

  @Test
  void aLeaderStoresNoBackupInABucketThatMostControllersDoNotRead() {
    scheduler.awaitResult(writeMarkers(CLUSTER_ENDPOINTS, CLUSTER_ID));
    BackupStore backups =
        openBackups(CLUSTER_ENDPOINTS).withProbes(_ -> CompletableFuture.completedFuture(true));

    assertFailure(Kind.DENIED, backups.replaceBackup(CLUSTER_ID, 1, 0, SNAPSHOT));
    assertEquals(List.of(), scheduler.awaitResult(backups.listBackups()));
  }

  @Test
  void aBrokerDeletesNothingFromACopyOfTheBucket() {
    scheduler.awaitResult(writeMarkers(CLUSTER_ENDPOINTS, CLUSTER_ID));
    ObjectStore copy = openStore(CLUSTER_ENDPOINTS);
    scheduler.awaitResult(copy.putObject("key", BODY));
    var probes = new BucketProbes(copy, _ -> CompletableFuture.completedFuture(true));
    var store =
        new VerifiedObjectStore(
            copy,
            CompletableFuture.completedFuture(CLUSTER_ID),
            scheduler::getTimeNs,
            probes::verifyEndpoint);

    assertFailure(Kind.DENIED, store.deleteObjects(List.of("key")));
    assertFailure(Kind.DENIED, store.deleteReplacedVersions("key"));
    assertEquals(1, scheduler.awaitResult(copy.listObjects("key", null)).objects().size());
  }

  @Test
  void aControllerDoesNotMarkTheBucketOfAnotherCluster() {
    assertMismatch(writeMarkers(CLUSTER_ENDPOINTS, "staging"));
  }

  @Test
  void theNextLeaderCompletesInterruptedMarkers() {
    CompletableFuture<Void> interrupted = writeMarkers(CLUSTER_ENDPOINTS, CLUSTER_ID);
    scheduler.runUntil(() -> listKeys().stream().mapToInt(List::size).sum() == 2, 60_000);
    servers.forEach(server -> server.setAccessDenied(true));
    assertFailure(Kind.DENIED, interrupted);
    servers.forEach(server -> server.setAccessDenied(false));

    scheduler.awaitResult(writeMarkers(CLUSTER_ENDPOINTS, CLUSTER_ID));
    assertEquals(
        4,
        scheduler
            .awaitResult(openVerifiedStore(CLUSTER_ENDPOINTS).listObjects("", null))
            .objects()
            .size());
  }

  @Test
  void aWrongBucketAcceptsNoChangeAndReportsNoKeyAsMissing() {
    ObjectStore store = openVerifiedStore("3");
    assertFailure(Kind.DENIED, store.putObject("key", BODY));
    assertFailure(Kind.DENIED, store.putObjectIfAbsent("key", BODY));
    assertFailure(Kind.DENIED, store.replaceObject("key", BODY, "tag"));
    assertFailure(Kind.DENIED, store.deleteObjects(List.of("key")));
    assertFailure(Kind.DENIED, store.deleteReplacedVersions("key"));
    assertFailure(Kind.DENIED, store.readRange("key", 0, 1));
    assertFailure(Kind.DENIED, store.readEntityTag("key"));
    assertEquals(List.of(), servers.get(3).getKeys());
  }

  @Test
  void aBrokerAcceptsABackupUntilAControllerWritesMarkers() {
    scheduler.awaitResult(
        openStore(CLUSTER_ENDPOINTS)
            .putObject(new BackupStore.Entry(CLUSTER_ID, 1, 0).getKey(), BODY));
    assertFailure(Kind.NOT_FOUND, openVerifiedStore(CLUSTER_ENDPOINTS).readRange("key", 0, 1));
  }

  @Test
  void aRunningBrokerDetectsAReplacedServerAndItsCorrection() {
    ObjectStore store = openVerifiedStore("3");
    FakeObjectStore server = servers.get(3);
    assertFailure(Kind.DENIED, store.putObject("key", BODY));
    scheduler.awaitResult(server.putObject(new BucketMarkers(server, CLUSTER_ID).getKey(0), BODY));
    scheduler.awaitResult(store.putObject("key", BODY));
    scheduler.awaitResult(server.deleteObjects(server.getKeys()));
    scheduler.runFor(10_001);
    assertFailure(Kind.DENIED, store.putObject("key", BODY));
  }

  private CompletableFuture<Void> writeMarkers(String endpoints, String clusterId) {
    return new BucketOwnership(
            openBackups(endpoints), clusterId, snapshot -> new String(snapshot, UTF_8))
        .writeMissingMarkers();
  }

  private BackupStore openBackups(String endpoints) {
    return new BackupStore(openStore(endpoints), Runnable::run);
  }

  private ObjectStore openVerifiedStore(String endpoints) {
    return new VerifiedObjectStore(
        openStore(endpoints), CompletableFuture.completedFuture(CLUSTER_ID), scheduler::getTimeNs);
  }

  /** Returns a store that hashes keys over the servers and merges their listings. */
  private ObjectStore openStore(String endpoints) {
    List<FakeObjectStore> selected =
        endpoints.chars().mapToObj(digit -> servers.get(digit - '0')).toList();
    return (ObjectStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              int index =
                  arguments == null ? 0 : Math.floorMod(arguments[0].hashCode(), selected.size());
              return switch (method.getName()) {
                case "getEndpointCount" -> selected.size();
                case "getEndpointIndex" -> index;
                case "listObjects" -> mergeListings(selected, (String) arguments[0]);
                default -> method.invoke(selected.get(index), arguments);
              };
            });
  }

  private static CompletableFuture<ObjectPage> mergeListings(
      List<FakeObjectStore> selected, String prefix) {
    var merged = CompletableFuture.completedFuture(new ObjectPage(List.of(), null));
    for (FakeObjectStore server : selected) {
      merged =
          merged.thenCombine(
              server.listObjects(prefix, null),
              (first, second) ->
                  new ObjectPage(
                      Stream.concat(first.objects().stream(), second.objects().stream()).toList(),
                      null));
    }
    return merged;
  }

  private List<List<String>> listKeys() {
    return servers.stream().map(FakeObjectStore::getKeys).toList();
  }

  private void assertMismatch(CompletableFuture<?> request) {
    assertInstanceOf(BucketMismatchException.class, awaitFailure(request).getCause());
  }

  private void assertFailure(Kind expectedKind, CompletableFuture<?> request) {
    assertEquals(expectedKind, ObjectStoreException.classifyFailure(awaitFailure(request)));
  }

  private CompletionException awaitFailure(CompletableFuture<?> request) {
    return assertThrows(CompletionException.class, () -> scheduler.awaitResult(request));
  }
}
