package io.tidelog.common.files;

import java.nio.file.OpenOption;

/** The option that opens a file with {@code O_DIRECT}. */
public final class DirectIo {
  /** Loaded by name, because javac's warning about a reference to it cannot be suppressed. */
  public static final OpenOption OPTION = loadOption();

  private DirectIo() {}

  private static OpenOption loadOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The JDK lacks the module jdk.unsupported", e);
    }
  }
}
