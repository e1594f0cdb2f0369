package io.tidelog.rpc;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.handler.ssl.SslContext;
import io.tidelog.common.settings.ConfigurationException;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A TLS context that follows its files. While they are invalid, such as between the replacement of
 * a certificate and that of its key, the previous context stays in use. Thread-safe.
 */
public final class ReloadingTlsContext {
  private static final Logger LOG = LoggerFactory.getLogger(ReloadingTlsContext.class);

  private final List<File> files;
  private final Supplier<SslContext> loader;

  @GuardedBy("this")
  private List<String> loadedContents;

  /** The contents for which a warning was logged since the last successful load. */
  @GuardedBy("this")
  private List<String> rejectedContents = List.of();

  @GuardedBy("this")
  private SslContext context;

  /** {@code loader} reads {@code files}, or throws ConfigurationException. */
  public ReloadingTlsContext(List<File> files, Supplier<SslContext> loader) {
    this.files = files;
    this.loader = loader;
    loadedContents = readFiles();
    context = loader.get();
  }

  /** Returns the context for a new connection. */
  public synchronized SslContext getContext() {
    List<String> contents = readFiles();
    if (!contents.equals(loadedContents)) {
      try {
        context = loader.get();
        loadedContents = contents;
        rejectedContents = List.of();
        LOG.info("Reloaded the TLS files {}", files);
      } catch (ConfigurationException e) {
        if (!contents.equals(rejectedContents)) {
          rejectedContents = contents;
          LOG.warn("Keeping the previous TLS configuration: {}", e.getMessage());
        }
      }
    }
    return context;
  }

  private List<String> readFiles() {
    return files.stream().map(ReloadingTlsContext::readFile).toList();
  }

  /** Returns an empty string for an unreadable file. The loader reports the cause. */
  private static String readFile(File file) {
    try {
      return Files.readString(file.toPath(), StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      return "";
    }
  }
}
