package io.tidelog.cloud.object;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidelog.cloud.object.ObjectStore.ObjectPage;
import io.tidelog.cloud.object.ObjectStore.ObjectSummary;
import io.tidelog.cloud.object.ObjectStoreException.Kind;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The behavior that every {@link ObjectStore} must have. */
public abstract class ObjectStoreContract {
  /** Isolates each test, so that the suite can run on a bucket that is not empty. */
  protected final String prefix = UUID.randomUUID() + "/";

  protected abstract ObjectStore getStore();

  /** Returns the future's value, or throws {@link CompletionException}. */
  protected <T> T awaitResult(CompletableFuture<T> future) {
    return future.join();
  }

  protected static byte[] createContent(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    new Random(sizeBytes).nextBytes(content);
    return content;
  }

  protected void putObject(String key, byte[] content) {
    awaitResult(getStore().putObject(prefix + key, new ByteArrayBody(content)));
  }

  protected byte[] readRange(String key, long position, int sizeBytes) {
    ByteBuf content = awaitResult(getStore().readRange(prefix + key, position, sizeBytes));
    byte[] bytes = ByteBufUtil.getBytes(content);
    assertTrue(content.release());
    return bytes;
  }

  protected static void assertFailure(Kind expectedKind, Runnable request) {
    Throwable cause = assertThrows(CompletionException.class, request::run).getCause();
    assertEquals(
        expectedKind,
        assertInstanceOf(ObjectStoreException.class, cause).getKind(),
        cause.getMessage());
  }

  protected List<ObjectSummary> listAllObjects(String keyPrefix) {
    var objects = new ArrayList<ObjectSummary>();
    String continuationToken = null;
    do {
      ObjectPage page = awaitResult(getStore().listObjects(prefix + keyPrefix, continuationToken));
      objects.addAll(page.objects());
      continuationToken = page.continuationToken();
    } while (continuationToken != null);
    return objects;
  }

  @Test
  public void readsRangesOfStoredObject() {
    byte[] content = createContent(3_000_001);
    putObject("a/b", content);
    assertArrayEquals(content, readRange("a/b", 0, content.length));
    assertArrayEquals(Arrays.copyOfRange(content, 4097, 300_000), readRange("a/b", 4097, 295_903));
    assertArrayEquals(new byte[] {content[3_000_000]}, readRange("a/b", 3_000_000, 1));
  }

  @Test
  public void reportsMissingKey() {
    assertFailure(Kind.NOT_FOUND, () -> readRange("missing", 0, 1));
  }

  @Test
  public void rejectsRangeOutsideObject() {
    putObject("a", createContent(100));
    putObject("empty", new byte[0]);
    assertFailure(Kind.INVALID_RANGE, () -> readRange("a", 100, 1));
    assertFailure(Kind.INVALID_RANGE, () -> readRange("a", 50, 51));
    assertFailure(Kind.INVALID_RANGE, () -> readRange("a", -1, 10));
    assertFailure(Kind.INVALID_RANGE, () -> readRange("a", 5, 0));
    assertFailure(Kind.INVALID_RANGE, () -> readRange("empty", 0, 1));
  }

  @Test
  public void replacesObjectOnSecondPut() {
    putObject("a", createContent(100));
    putObject("a", createContent(7));
    assertArrayEquals(createContent(7), readRange("a", 0, 7));
    assertEquals(List.of(new ObjectSummary(prefix + "a", 7)), listAllObjects(""));
  }

  @Test
  public void keepsExistingObjectOnConditionalPut() {
    awaitResult(getStore().putObjectIfAbsent(prefix + "a", new ByteArrayBody(createContent(100))));
    assertFailure(
        Kind.ALREADY_EXISTS,
        () ->
            awaitResult(
                getStore().putObjectIfAbsent(prefix + "a", new ByteArrayBody(createContent(7)))));
    assertArrayEquals(createContent(100), readRange("a", 0, 100));
  }

  @Test
  public void replacesOnlyTheObjectWithTheEntityTag() {
    putObject("a", createContent(100));
    String entityTag = awaitResult(getStore().readEntityTag(prefix + "a"));
    awaitResult(
        getStore().replaceObject(prefix + "a", new ByteArrayBody(createContent(7)), entityTag));
    Runnable staleReplacement =
        () ->
            awaitResult(
                getStore()
                    .replaceObject(prefix + "a", new ByteArrayBody(createContent(50)), entityTag));

    assertFailure(Kind.ALREADY_EXISTS, staleReplacement);
    awaitResult(getStore().deleteReplacedVersions(prefix + "a"));
    assertArrayEquals(createContent(7), readRange("a", 0, 7));
  }

  @Test
  public void preservesReservedCharactersInKeys() {
    String key = "a b+c%2F&<d>=é~*";
    putObject(key, createContent(5));
    assertArrayEquals(createContent(5), readRange(key, 0, 5));
    assertEquals(List.of(new ObjectSummary(prefix + key, 5)), listAllObjects("a b+"));
    awaitResult(getStore().deleteObjects(List.of(prefix + key)));
    assertEquals(List.of(), listAllObjects(""));
  }

  @Test
  public void deletesExistingAndMissingKeys() {
    putObject("a", createContent(1));
    putObject("b", createContent(2));
    awaitResult(getStore().deleteObjects(List.of(prefix + "a", prefix + "missing")));
    awaitResult(getStore().deleteObjects(List.of()));
    assertFailure(Kind.NOT_FOUND, () -> readRange("a", 0, 1));
    assertEquals(List.of(new ObjectSummary(prefix + "b", 2)), listAllObjects(""));
  }

  @Test
  public void listsSeveralPagesInKeyOrder() {
    List<ObjectSummary> expected =
        IntStream.range(0, 2100)
            .mapToObj(index -> new ObjectSummary(prefix + "m/%04d".formatted(index), index % 3))
            .toList();
    expected.reversed().stream()
        .map(
            object ->
                getStore()
                    .putObject(object.key(), new ByteArrayBody(new byte[(int) object.sizeBytes()])))
        .toList()
        .forEach(this::awaitResult);
    putObject("l", createContent(1));
    putObject("n", createContent(1));
    assertEquals(expected, listAllObjects("m/"));
    awaitResult(
        getStore()
            .deleteObjects(expected.subList(0, 1000).stream().map(ObjectSummary::key).toList()));
    assertEquals(expected.subList(1000, 2100), listAllObjects("m/"));
  }

  /**
   * For its first PUT, the client computes its checksum from one stream and sends another, so their
   * difference is damage in transit.
   */
  @Test
  public void refusesBodyThatDiffersFromItsChecksum() {
    var body =
        new ObjectStore.ObjectBody() {
          private final AtomicInteger streamCount = new AtomicInteger();

          @Override
          public long getSizeBytes() {
            return 1;
          }

          @Override
          public InputStream openStream() {
            return new ByteArrayInputStream(new byte[] {(byte) streamCount.incrementAndGet()});
          }
        };

    assertFailure(
        Kind.UNAVAILABLE, () -> awaitResult(getStore().putObject(prefix + "damaged", body)));
    assertEquals(List.of(), listAllObjects("damaged"));
  }
}
