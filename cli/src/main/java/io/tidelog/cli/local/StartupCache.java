package io.tidelog.cli.local;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The JVM's ahead-of-time caches of loaded and linked classes, beside tidelog.jar. Each collector
 * needs its own, because ZGC has no compressed object pointers. A JVM that finds a cache
 * incompatible starts without it. See journal/decisions/startup-time.md.
 */
public enum StartupCache {
  /** Also serves the serial collector of short commands. */
  G1("tidelog.aot", "-XX:+UseG1GC"),
  ZGC("tidelog-zgc.aot", "-XX:+UseZGC");

  /** The options that must be equal when a cache is created and when it is used. */
  public static final List<String> SHARED_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseCompactObjectHeaders");

  private final String fileName;
  private final String collectorOption;

  StartupCache(String fileName, String collectorOption) {
    this.fileName = fileName;
    this.collectorOption = collectorOption;
  }

  public String getCollectorOption() {
    return collectorOption;
  }

  /** Returns the cache's path, or empty unless this process runs from one jar. */
  public Optional<Path> findPath() {
    return Optional.of(System.getProperty("java.class.path"))
        .filter(classPath -> classPath.endsWith(".jar") && !classPath.contains(File.pathSeparator))
        .map(classPath -> Path.of(classPath).toAbsolutePath().resolveSibling(fileName));
  }

  /** Returns the JVM options that use the cache if it exists. */
  public List<String> getOptions() {
    return findPath().filter(Files::exists).stream().map(path -> "-XX:AOTCache=" + path).toList();
  }
}
