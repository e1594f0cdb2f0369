package io.tidelog.broker.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidelog.broker.protocol.MalformedRequestException;
import io.tidelog.broker.protocol.WireReader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Passes the requests of one API to a handler that runs off the event loop. */
public final class HandlerProcessor implements RequestProcessor {

  private final Connection connection;
  private final RequestDispatcher dispatcher;

  public HandlerProcessor(Connection connection, EncodingHandler handler, Executor executor) {
    this.connection = connection;
    dispatcher =
        new RequestDispatcher(
            connection.getClient(),
            handler,
            executor,
            connection.getResources().maxRequestFieldCount());
  }

  @Override
  public PendingResponse startRequest(short version, int correlationId, WireReader reader) {
    int sizeBytes = reader.getSizeBytes();
    byte[] bytes = ByteBufUtil.getBytes(reader.getBuffer(), reader.getStartIndex(), sizeBytes);
    MemoryBudget memory = connection.getResources().requestMemory();
    memory.addUsage(sizeBytes);
    CompletableFuture<ByteBuf> response = dispatcher.dispatchRequest(bytes);
    var _ =
        response.whenComplete(
            (_, _) -> {
              memory.addUsage(-sizeBytes);
              connection.wakeUp();
            });
    return new HandlerResponse(response);
  }

  private record HandlerResponse(CompletableFuture<ByteBuf> response) implements PendingResponse {
    @Override
    public boolean tryWrite(ResponseOutput output) {
      if (!response.isDone()) {
        return false;
      }
      if (response.isCompletedExceptionally()
          && response.exceptionNow() instanceof MalformedRequestException malformed) {
        throw malformed;
      }
      output.addResponse(response.join());
      return true;
    }

    @Override
    public void cancelRequest() {
      var _ = response.thenAccept(ByteBuf::release);
    }
  }
}
