package io.tidelog.simulation;

import org.slf4j.ILoggerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOP_FallbackServiceProvider;

/**
 * Sends log messages to the thread's {@link Trace}. The nodes retry after most exceptions, so a
 * logged programming error would otherwise go unnoticed.
 */
public final class TraceLogProvider extends NOP_FallbackServiceProvider {
  @Override
  public ILoggerFactory getLoggerFactory() {
    return _ -> new TraceLogger();
  }

  private static final class TraceLogger extends LegacyAbstractLogger {
    private static final long serialVersionUID = 1;

    @Override
    protected void handleNormalizedLoggingCall(
        Level level, Marker marker, String pattern, Object[] arguments, Throwable error) {
      Trace trace = Trace.findCurrent();
      if (trace != null) {
        String message =
            MessageFormatter.basicArrayFormat(pattern, arguments)
                + (error == null ? "" : ": " + error);
        trace.printMessage(level + " " + message);
        if (level != Level.INFO) {
          trace.checkError(message);
        }
      }
    }

    @Override
    protected String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    public boolean isTraceEnabled() {
      return false;
    }

    @Override
    public boolean isDebugEnabled() {
      return false;
    }

    @Override
    public boolean isInfoEnabled() {
      return Trace.isPrinted();
    }

    @Override
    public boolean isWarnEnabled() {
      return true;
    }

    @Override
    public boolean isErrorEnabled() {
      return true;
    }
  }
}
