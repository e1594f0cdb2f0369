package io.tidelog.rpc;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.handler.ssl.SslContext;
import io.tidelog.common.settings.ConfigurationException;
import java.io.File;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
  private List<Long> fileAttributes;

  @GuardedBy("this")
  private SslContext context;

  /** {@code loader} reads {@code files}, or throws ConfigurationException. */
  public ReloadingTlsContext(List<File> files, Supplier<SslContext> loader) {
    this.files = files;
    this.loader = loader;
    fileAttributes = readAttributes();
    context = loader.get();
  }

  /** Returns the context for a new connection. */
  public synchronized SslContext getContext() {
    List<Long> currentAttributes = readAttributes();
    if (!currentAttributes.equals(fileAttributes)) {
      fileAttributes = currentAttributes;
      try {
        context = loader.get();
        LOG.info("Reloaded the TLS files {}", files);
      } catch (ConfigurationException e) {
        LOG.warn("Keeping the previous TLS configuration: {}", e.getMessage());
      }
    }
    return context;
  }

  private List<Long> readAttributes() {
    return files.stream().flatMap(file -> Stream.of(file.lastModified(), file.length())).toList();
  }
}
