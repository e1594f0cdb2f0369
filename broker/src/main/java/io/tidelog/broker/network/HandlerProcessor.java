package io.tidelog.broker.network;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.protocol.MalformedRequestException;
import io.tidelog.broker.protocol.WireReader;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Passes the requests of one API to a handler that runs off the event loop. */
public final class HandlerProcessor implements RequestProcessor {
  /** How long an unread response may hold memory that other responses wait for. */
  private static final long SLOW_READ_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private static final int COPY_STEP_BYTES = 256 << 10;

  private final Connection connection;
  private final EncodingHandler handler;
  private final RequestExecutors executors;
  private @Nullable DispatchedRequest lastStarted;
  private @Nullable DispatchedRequest lastAnswered;

  public HandlerProcessor(
      Connection connection, EncodingHandler handler, RequestExecutors executors) {
    this.connection = connection;
    this.handler = handler;
    this.executors = executors;
  }

  @Override
  public PendingResponse startRequest(short version, int correlationId, WireReader reader) {
    var request =
        new DispatchedRequest(
            executors,
            handler,
            connection.getClient(),
            connection.isEncrypted(),
            connection.getReader().getArrivalTimeNs());
    lastStarted = request;
    request.startRequest(copyRequest(reader), connection.getResources().maxRequestFieldCount());
    var _ = request.response.whenComplete((_, _) -> connection.wakeUp());
    return new PendingResponse() {
      @Override
      public boolean tryWrite(ResponseOutput output) {
        if (!request.response.isDone()) {
          return false;
        }
        if (request.response.isCompletedExceptionally()
            && request.response.exceptionNow() instanceof MalformedRequestException malformed) {
          throw malformed;
        }
        lastAnswered = request;
        request.dequeued.complete(null);
        if (request.getThrottleTimeMs() > 0) {
          connection.pauseRequests(request.getThrottleTimeMs());
        }
        ByteBuf response = request.response.join();
        if (response.readableBytes() > DispatchedRequest.SMALL_RESPONSE_BYTES) {
          // A timer, unlike a task, runs only after the write and after a poll of the sockets.
          connection.getLoop().getScheduler().scheduleNs(0, () -> request.written.complete(null));
        }
        output.addResponse(response, request.getSharedBytes());
        return true;
      }

      @Override
      public void cancelRequest() {
        request.cancelRequest();
      }
    };
  }

  @Override
  public void onPeriodicCheck(long nowNs) {
    // The response of lastStarted may be waiting behind that of lastAnswered.
    if (isBlockingResponses(lastAnswered, nowNs) || isBlockingResponses(lastStarted, nowNs)) {
      connection.closeChannel("it reads its response slowly while other responses wait for memory");
    }
  }

  /** Copies in steps, because a safepoint waits for a copy and its page faults. */
  private static byte[] copyRequest(WireReader reader) {
    var bytes = new byte[reader.getSizeBytes()];
    for (int index = 0; index < bytes.length; index += COPY_STEP_BYTES) {
      reader
          .getBuffer()
          .getBytes(
              reader.getStartIndex() + index,
              bytes,
              index,
              Math.min(COPY_STEP_BYTES, bytes.length - index));
    }
    return bytes;
  }

  private static boolean isBlockingResponses(@Nullable DispatchedRequest request, long nowNs) {
    return request != null && request.isBlockingResponsesSince(nowNs - SLOW_READ_TIMEOUT_NS);
  }
}
