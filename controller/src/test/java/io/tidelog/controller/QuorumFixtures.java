package io.tidelog.controller;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Addresses, settings and polling for tests that run controllers in this process. */
public final class QuorumFixtures {
  private static final long TIMEOUT_SECONDS = 60;

  private QuorumFixtures() {}

  /** Returns loopback addresses of their own, so that a stopped controller's port stays free. */
  public static List<Address> createAddresses(int count) {
    var random = ThreadLocalRandom.current();
    String network = "127.%d.%d.".formatted(random.nextInt(1, 255), random.nextInt(255));
    return IntStream.rangeClosed(1, count)
        .mapToObj(host -> new Address(network + host, 15093))
        .toList();
  }

  public static Map<String, String> createSettings(
      List<Address> addresses, int nodeId, Path dataDirectory) {
    return new HashMap<>(
        Map.of(
            "node.id", String.valueOf(nodeId),
            "bind.host", addresses.get(nodeId).host(),
            "rpc.port", String.valueOf(addresses.get(nodeId).port()),
            "controller.addresses",
                addresses.stream().map(Address::toString).collect(Collectors.joining(",")),
            "controller.snapshot.interval.entries", "16",
            "cluster.secret", "secret of the test quorum",
            "data.directory", dataDirectory.toString()));
  }

  /** Copies a directory, possibly to another file system. */
  public static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file).toString()));
      }
    }
  }

  public static void waitUntil(BooleanSupplier condition) {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.getAsBoolean()) {
      assertTrue(System.nanoTime() < deadlineNs, "The condition was not met before the timeout");
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
  }

  public static <T> T awaitResult(CompletableFuture<T> future) {
    return future.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }
}
