package io.tidelog.history.io;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.common.Completions;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.context.StoreAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Reads a key that does not exist until the store answers, which reveals a wrong bucket or
 * credential at the start. Later it repeats only the kinds of request that are denied, to notice a
 * correction. Confined to the scheduler.
 */
public final class AccessProbe {
  private static final String KEY = "access-probe";
  private static final long INTERVAL_MS = 5000;

  private final HistoryContext context;
  private final ObjectStore store;
  private volatile boolean answered;
  private volatile boolean closed;

  public AccessProbe(HistoryContext context, ObjectStore store) {
    this.context = context;
    this.store = store;
  }

  public void sendProbes() {
    if (closed) {
      return;
    }
    StoreAccess access = context.access();
    List<CompletableFuture<?>> probes = new ArrayList<>();
    if (!answered || access.isDenied("get")) {
      probes.add(
          ReadFailures.handleDamage(
                  access
                      .observeRequest("get", store.readRange(KEY, 0, 1))
                      .thenAccept(ByteBuf::release),
                  _ -> {})
              .thenRun(() -> answered = true));
    }
    if (access.isDenied("list")) {
      probes.add(access.observeRequest("list", store.listObjects(KEY, null)));
    }
    if (access.isDenied("put") || access.isDenied("delete")) {
      probes.add(
          access
              .observeRequest("put", store.putObject(KEY, new ByteArrayBody(new byte[1])))
              .thenCompose(
                  _ -> access.observeRequest("delete", store.deleteObjects(List.of(KEY)))));
    }
    Consumer<Object> repeat = _ -> context.scheduler().scheduleMs(INTERVAL_MS, this::sendProbes);
    context.scheduler().onCompletion(Completions.awaitAll(probes), repeat, repeat::accept);
  }

  public void close() {
    closed = true;
  }
}
