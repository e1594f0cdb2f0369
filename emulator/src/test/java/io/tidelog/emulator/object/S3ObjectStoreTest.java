package io.tidelog.emulator.object;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.ObjectStoreContract;
import io.tidelog.cloud.object.ObjectStoreException.Kind;
import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.cloud.s3.ObjectServiceAdmin;
import io.tidelog.cloud.s3.ObjectUsage;
import io.tidelog.cloud.s3.S3ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the contract and the fault cases with the real client against three service nodes. */
final class S3ObjectStoreTest extends ObjectStoreContract {
  @TempDir Path directory;
  private ObjectServiceFixture service;
  private ObjectServiceAdmin admin;
  private ObjectStore store;

  @BeforeEach
  void startService() {
    service = new ObjectServiceFixture(directory, 3, Map.of());
    admin = new ObjectServiceAdmin(service.getSettings());
    store = new S3ObjectStore(service.getSettings(), "test", 8);
  }

  @AfterEach
  void stopService() {
    store.close();
    admin.close();
    service.close();
  }

  @Override
  protected ObjectStore getStore() {
    return store;
  }

  private void replaceStore(Map<String, String> overrides) {
    store.close();
    store = new S3ObjectStore(service.getSettings(overrides), "test", 1);
  }

  @Test
  void listsPastTruncatedPagesOfEveryEndpoint() {
    List<String> keys =
        IntStream.range(0, 3600).mapToObj(index -> prefix + "%04d".formatted(index)).toList();
    keys.stream()
        .map(key -> store.putObject(key, new ByteArrayBody(new byte[0])))
        .toList()
        .forEach(this::awaitResult);
    assertNotNull(awaitResult(store.listObjects(prefix, null)).continuationToken());
    assertEquals(keys, listAllObjects("").stream().map(ObjectStore.ObjectSummary::key).toList());
  }

  @Test
  void keepsObjectsAndMeterAcrossRestart() {
    // These sizes put the end of the content at, and just before, a block and a buffer boundary.
    List<Integer> sizes = List.of(4096, 4090, 2 << 20, (2 << 20) - 1);
    sizes.forEach(sizeBytes -> putObject("o" + sizeBytes, createContent(sizeBytes)));
    putObject("deleted", createContent(9));
    awaitResult(store.deleteObjects(List.of(prefix + "deleted")));
    readRange("o4096", 6, 10);
    service.close();
    service.startNodes();
    replaceStore(Map.of());
    try (var restartedAdmin = new ObjectServiceAdmin(service.getSettings())) {
      ObjectUsage usage = restartedAdmin.getUsage();
      long storedBytes = sizes.stream().mapToLong(size -> size).sum();
      assertEquals(
          new ObjectUsage(5, 1, 0, 1, storedBytes + 9, 10, 4, storedBytes, usage.costUsd()), usage);
      assertEquals(5 * 5e-6 + 4e-7, usage.costUsd(), 1e-8);
    }
    sizes.forEach(
        sizeBytes ->
            assertArrayEquals(createContent(sizeBytes), readRange("o" + sizeBytes, 0, sizeBytes)));
  }

  @Test
  void reachesARestartedServiceWithTheSameAdminClient() {
    putObject("key", createContent(9));
    ObjectUsage usage = admin.getUsage();

    service.close();
    service.startNodes();

    assertEquals(usage, admin.getUsage());
  }

  @Test
  void classifiesInjectedFaultsAndRecovers() {
    byte[] content = createContent(100_000);
    putObject("a", content);
    Map<ObjectFault, Kind> kindByFault =
        Map.of(
            ObjectFault.UNAVAILABLE,
            Kind.UNAVAILABLE,
            ObjectFault.THROTTLE,
            Kind.THROTTLED,
            ObjectFault.TIMEOUT,
            Kind.UNAVAILABLE,
            ObjectFault.TRUNCATED_BODY,
            Kind.UNAVAILABLE,
            ObjectFault.STALLED_BODY,
            Kind.UNAVAILABLE,
            ObjectFault.LOST_RESPONSE,
            Kind.UNAVAILABLE);
    replaceStore(Map.of("object.timeout.ms", "1500"));
    kindByFault.forEach(
        (fault, expectedKind) -> {
          admin.setFaultProbability(fault, 1);
          assertFailure(expectedKind, () -> readRange("a", 0, content.length));
          admin.setFaultProbability(fault, 0);
          assertArrayEquals(content, readRange("a", 0, content.length), fault.name());
        });
    admin.setFaultProbability(ObjectFault.CORRUPT_BODY, 1);
    assertEquals(50_000, Arrays.mismatch(content, readRange("a", 0, content.length)));
  }

  @Test
  void timesOutBodyThatArrivesSlowly() {
    service.close();
    service =
        new ObjectServiceFixture(
            directory, 1, Map.of("object.service.connection.bytes.per.second", "1024"));
    replaceStore(Map.of("object.timeout.ms", "300"));
    assertFailure(Kind.UNAVAILABLE, () -> putObject("a", createContent(3 << 20)));
  }

  @Test
  void appliesLatePutAfterItFailed() throws InterruptedException {
    admin.setFaultProbability(ObjectFault.LATE_PUT, 1);
    assertFailure(Kind.UNAVAILABLE, () -> putObject("a", createContent(10)));
    for (int attempt = 0; attempt < 300 && admin.getUsage().objectCount() == 0; attempt++) {
      Thread.sleep(100);
    }
    assertArrayEquals(createContent(10), readRange("a", 0, 10));
  }

  @Test
  void refusesWrongOrMissingCredentials() {
    for (Map<String, String> overrides :
        List.of(
            Map.of("object.secret.key", "wrong"),
            Map.of("object.access.key", "wrong"),
            Map.of("object.access.key", "", "object.secret.key", ""))) {
      replaceStore(overrides);
      assertFailure(Kind.DENIED, () -> putObject("a", createContent(10)));
      try (var unauthorizedAdmin = new ObjectServiceAdmin(service.getSettings(overrides))) {
        assertTrue(
            assertThrows(
                    UncheckedIOException.class,
                    () -> unauthorizedAdmin.setFaultProbability(ObjectFault.UNAVAILABLE, 1))
                .getMessage()
                .contains("403"));
      }
    }
    assertEquals(0, admin.getUsage().objectCount());
  }

  @Test
  void queuesReadsBeyondItsConnectionsAndFailsThemOnClose() {
    byte[] content = createContent(1000);
    putObject("a", content);
    replaceStore(Map.of());
    List<CompletableFuture<ByteBuf>> reads =
        IntStream.range(0, 50)
            .mapToObj(index -> store.readRange(prefix + "a", index, 100))
            .toList();
    for (int index = 0; index < reads.size(); index++) {
      ByteBuf range = awaitResult(reads.get(index));
      assertEquals(Unpooled.wrappedBuffer(content, index, 100), range);
      range.release();
    }

    admin.setFaultProbability(ObjectFault.TIMEOUT, 1);
    reads =
        IntStream.range(0, 3).mapToObj(index -> store.readRange(prefix + "a", index, 100)).toList();
    store.close();

    reads.forEach(read -> assertFailure(Kind.UNAVAILABLE, () -> awaitResult(read)));
    assertFailure(Kind.UNAVAILABLE, () -> readRange("a", 0, 1));
  }

  @Test
  void failsAReadWhileTheServiceIsDownAndReconnects() {
    putObject("a", createContent(10));
    readRange("a", 0, 10);
    service.close();
    assertFailure(Kind.UNAVAILABLE, () -> readRange("a", 0, 10));
    service.startNodes();
    assertArrayEquals(createContent(10), readRange("a", 0, 10));
  }

  @Test
  void sendsABodyNoFasterThanItsRate() {
    byte[] content = createContent(8 << 20);
    var body =
        new ObjectStore.ObjectBody() {
          @Override
          public long getSizeBytes() {
            return content.length;
          }

          @Override
          public InputStream openStream() {
            return new ByteArrayInputStream(content);
          }

          @Override
          public long getMaxBytesPerSecond() {
            return 4 << 20;
          }
        };
    long startTimeNs = System.nanoTime();

    awaitResult(store.putObject(prefix + "a", body));

    // The rate allows 2 s. A slow machine only raises the time.
    assertTrue(System.nanoTime() - startTimeNs > 1_500_000_000L);
    assertArrayEquals(content, readRange("a", 0, content.length));
  }

  @Test
  void storesNothingOfABodyThatEndsEarly() {
    var body =
        new ObjectStore.ObjectBody() {
          @Override
          public long getSizeBytes() {
            return 1 << 20;
          }

          @Override
          public InputStream openStream() {
            return new ByteArrayInputStream(createContent((1 << 20) - 1));
          }
        };
    assertFailure(Kind.UNAVAILABLE, () -> awaitResult(store.putObject(prefix + "a", body)));
    assertFailure(Kind.NOT_FOUND, () -> readRange("a", 0, 1));
  }

  @Test
  void writesAgainAfterAPutWasRefusedBeforeItsBodyWasSent() {
    byte[] content = createContent(20 << 20);
    replaceStore(Map.of());
    admin.setFaultProbability(ObjectFault.UNAVAILABLE, 1);
    assertFailure(Kind.UNAVAILABLE, () -> putObject("a", content));
    admin.setFaultProbability(ObjectFault.UNAVAILABLE, 0);
    putObject("a", content);
    assertArrayEquals(content, readRange("a", 0, content.length));
  }

  @Test
  void doesNotReportMissingBucketAsMissingKey() {
    replaceStore(Map.of("object.bucket", "other"));
    assertFailure(Kind.DENIED, () -> readRange("a", 0, 1));
  }

  @Test
  void storesNoPutThatWasDamagedInTransit() {
    // The first round sends MD5 and CRC32C, and the second only CRC32C.
    for (int round = 0; round < 2; round++) {
      admin.setFaultProbability(ObjectFault.CORRUPT_PUT, 1);
      assertFailure(Kind.UNAVAILABLE, () -> putObject("damaged", createContent(3_000_000)));
      assertFailure(
          Kind.UNAVAILABLE,
          () ->
              awaitResult(
                  store.putObjectIfAbsent(
                      prefix + "damaged", new ByteArrayBody(createContent(1)))));
      assertEquals(List.of(), listAllObjects("damaged"));
      admin.setFaultProbability(ObjectFault.CORRUPT_PUT, 0);
      putObject("intact", createContent(10));
    }
  }
}
