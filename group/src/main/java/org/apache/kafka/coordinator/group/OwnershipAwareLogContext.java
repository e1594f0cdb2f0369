package org.apache.kafka.coordinator.group;

import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;

/**
 * Logs at DEBUG what Kafka reports as an error only because a shard is moving, such as the cleanup
 * after a topic's deletion. The shard's next owner does that cleanup once it has loaded the shard.
 */
final class OwnershipAwareLogContext extends LogContext {
  private final LogContext delegate;

  OwnershipAwareLogContext(LogContext delegate) {
    this.delegate = delegate;
  }

  @Override
  public Logger logger(Class<?> loggingClass) {
    return new LevelAdjustingLogger(delegate.logger(loggingClass));
  }

  @SuppressWarnings("serial") // It is never serialized.
  private static final class LevelAdjustingLogger extends LegacyAbstractLogger {
    private final Logger target;

    LevelAdjustingLogger(Logger target) {
      this.target = target;
      name = target.getName();
    }

    @Override
    protected void handleNormalizedLoggingCall(
        Level level,
        @Nullable Marker marker,
        String pattern,
        Object @Nullable [] arguments,
        @Nullable Throwable cause) {
      boolean moving =
          cause instanceof NotCoordinatorException
              || cause instanceof CoordinatorLoadInProgressException;
      target
          .atLevel(moving ? Level.DEBUG : level)
          .setCause(cause)
          .log(pattern, arguments == null ? new Object[0] : arguments);
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    public boolean isTraceEnabled() {
      return target.isTraceEnabled();
    }

    @Override
    public boolean isDebugEnabled() {
      return target.isDebugEnabled();
    }

    @Override
    public boolean isInfoEnabled() {
      return target.isInfoEnabled();
    }

    @Override
    public boolean isWarnEnabled() {
      return target.isWarnEnabled();
    }

    @Override
    public boolean isErrorEnabled() {
      return target.isErrorEnabled();
    }
  }
}
