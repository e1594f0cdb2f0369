package io.tidelog.cli.config;

import java.net.MalformedURLException;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ServiceLoader;

/**
 * The modules whose jars are beside tidelog.jar but not on its class path, so that brokers and
 * controllers cannot load their classes.
 */
public enum OptionalModule {
  EMULATOR("tidelog-emulator"),
  TOOLS("tidelog-tools");

  private final String artifactId;

  OptionalModule(String artifactId) {
    this.artifactId = artifactId;
  }

  /** Returns the module's provider of {@code service}, from a new class loader. */
  public <T> T loadProvider(Class<T> service) {
    URL jar = getJarUrl();
    return ServiceLoader.load(
            service, new URLClassLoader(new URL[] {jar}, service.getClassLoader()))
        .findFirst()
        .orElseThrow(() -> new LinkageError("The installation is incomplete: expected " + jar));
  }

  private URL getJarUrl() {
    String version = OptionalModule.class.getPackage().getImplementationVersion();
    URL ownJar = OptionalModule.class.getProtectionDomain().getCodeSource().getLocation();
    try {
      return ownJar.toURI().resolve(artifactId + "-" + version + ".jar").toURL();
    } catch (MalformedURLException | URISyntaxException e) {
      throw new LinkageError("Cannot locate " + artifactId + " beside " + ownJar, e);
    }
  }
}
