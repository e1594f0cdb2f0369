package io.tidelog.rpc;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.tidelog.common.settings.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadingTlsContextTest {
  private Path file;
  private ReloadingTlsContext context;
  private boolean isLoadFailing;

  @BeforeEach
  void loadInitialFile(@TempDir Path directory) throws IOException {
    file = Files.writeString(directory.resolve("key.pem"), "initial");
    context = new ReloadingTlsContext(List.of(file.toFile()), this::loadContext);
  }

  @Test
  void retriesAFailedLoadOfUnchangedFiles() throws IOException {
    SslContext initial = context.getContext();
    Files.writeString(file, "renewed key");
    isLoadFailing = true;
    assertSame(initial, context.getContext());

    isLoadFailing = false;
    SslContext renewed = context.getContext();

    assertNotSame(initial, renewed);
    assertSame(renewed, context.getContext());
  }

  @Test
  void reloadsAFileWithTheSameSizeAndModificationTime() throws IOException {
    SslContext initial = context.getContext();
    FileTime modificationTime = Files.getLastModifiedTime(file);

    Files.setLastModifiedTime(Files.writeString(file, "renewed"), modificationTime);

    assertNotSame(initial, context.getContext());
  }

  private SslContext loadContext() {
    if (isLoadFailing) {
      throw new ConfigurationException("Cannot read file=" + file);
    }
    return assertDoesNotThrow(() -> SslContextBuilder.forClient().build());
  }
}
