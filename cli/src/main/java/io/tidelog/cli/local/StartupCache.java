package io.tidelog.cli.local;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The JVM's ahead-of-time cache of loaded and linked classes, beside tidelog.jar. A JVM that finds
 * it incompatible starts without it. See journal/decisions/startup-time.md.
 */
public final class StartupCache {
  /** The nodes' collector. The cache also serves the serial collector of short commands. */
  public static final String COLLECTOR_OPTION = "-XX:+UseG1GC";

  /** The options that must be equal when a cache is created and when it is used. */
  public static final List<String> SHARED_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseCompactObjectHeaders");

  private static final String FILE_NAME = "tidelog.aot";

  private StartupCache() {}

  /** Returns the cache's path, or empty unless this process runs from one jar. */
  public static Optional<Path> findPath() {
    return Optional.of(System.getProperty("java.class.path"))
        .filter(classPath -> classPath.endsWith(".jar") && !classPath.contains(File.pathSeparator))
        .map(classPath -> Path.of(classPath).toAbsolutePath().resolveSibling(FILE_NAME));
  }

  /** Returns the JVM options that use the cache if it exists. */
  public static List<String> listOptions() {
    return findPath().filter(Files::exists).stream().map(path -> "-XX:AOTCache=" + path).toList();
  }
}
