package io.tidelog.common.settings;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Keeps other local users out of the directories that hold records or credentials. */
public final class PrivateDirectories {
  private static final int STICKY_BIT = 1 << 9;

  private PrivateDirectories() {}

  /** Creates {@code directory} unless it exists, and gives it mode 700. */
  public static void createDirectory(Path directory) {
    try {
      Files.createDirectories(directory);
      if (((Integer) Files.getAttribute(directory, "unix:mode") & STICKY_BIT) != 0) {
        throw new IOException("its sticky bit marks it as shared between users");
      }
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    } catch (IOException e) {
      throw new ConfigurationException(
          "Cannot make %s a private directory: %s. Name a directory that this user owns or can create."
              .formatted(directory, e));
    }
  }
}
