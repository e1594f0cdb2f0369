package io.tidelog.rpc;

import static java.util.Objects.requireNonNull;

import io.tidelog.common.Address;
import io.tidelog.common.codec.CodecException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A call from its encoding to its completion. Confined to the client's loop once it has started.
 */
final class PendingCall<R> {
  private final long callId;
  private final Address address;
  private final RpcMethod<?, R> method;
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private @Nullable Frame unsentFrame;
  private @Nullable Future<?> timer;

  PendingCall(long callId, Address address, RpcMethod<?, R> method, Frame frame) {
    this.callId = callId;
    this.address = address;
    this.method = method;
    unsentFrame = frame;
  }

  long getCallId() {
    return callId;
  }

  CompletableFuture<R> getResult() {
    return result;
  }

  long getUnsentBytes() {
    return unsentFrame == null ? 0 : unsentFrame.sizeBytes();
  }

  void setTimer(Future<?> timer) {
    this.timer = timer;
  }

  Frame takeFrame() {
    Frame frame = requireNonNull(unsentFrame);
    unsentFrame = null;
    return frame;
  }

  void completeCall(Frame.Received response) {
    try {
      if (response.code() == Frame.STATUS_SUCCESS) {
        R value = response.decodeBody(method.responseCodec());
        cancelTimer();
        result.complete(value);
      } else {
        failCall(RpcException.Kind.REMOTE_ERROR, response.decodeBody(Frame.ERROR_CODEC));
      }
    } catch (CodecException e) {
      failCall(RpcException.Kind.REMOTE_ERROR, "malformed response: " + e.getMessage());
    }
  }

  void failCall(RpcException.Kind kind, String reason) {
    cancelTimer();
    if (unsentFrame != null) {
      takeFrame().releaseBuffers();
    }
    result.completeExceptionally(
        new RpcException(
            kind, "Call of " + method.name() + " at " + address + " failed: " + reason));
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
