package io.tidelog.cli.console;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Creates the console on its first request, so that it costs a controller nothing until then. */
public final class LazyConsole implements HttpHandler {
  private final Settings settings;

  @GuardedBy("this")
  private @Nullable ConsoleHandler handler;

  public LazyConsole(Settings settings) {
    this.settings = settings;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    getHandler().handle(exchange);
  }

  private synchronized ConsoleHandler getHandler() {
    if (handler == null) {
      handler = new ConsoleHandler(settings, new RemoteBackend(settings));
    }
    return handler;
  }
}
