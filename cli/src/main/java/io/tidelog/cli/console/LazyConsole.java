package io.tidelog.cli.console;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.cli.http.WebHandler;
import io.tidelog.cli.http.WebRequest;
import io.tidelog.cli.http.WebResponse;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Creates the console on its first request, so that it costs a controller nothing until then. */
public final class LazyConsole implements WebHandler {
  private final Settings settings;

  @GuardedBy("this")
  private @Nullable ConsoleHandler handler;

  public LazyConsole(Settings settings) {
    this.settings = settings;
  }

  @Override
  public WebResponse handleRequest(WebRequest request) throws IOException {
    return getHandler().handleRequest(request);
  }

  private synchronized ConsoleHandler getHandler() {
    if (handler == null) {
      handler = new ConsoleHandler(settings, new RemoteBackend(settings));
    }
    return handler;
  }
}
