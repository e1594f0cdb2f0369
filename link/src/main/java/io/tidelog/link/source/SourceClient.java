package io.tidelog.link.source;

import io.netty.util.ReferenceCounted;
import io.tidelog.common.Address;
import io.tidelog.common.Scheduler;
import io.tidelog.metadata.model.LinkCredentials;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;

/**
 * Sends Kafka requests to the brokers of a link's source. Confined to its scheduler, which is not
 * the log's. An exception in one of its tasks ends only this client.
 */
public interface SourceClient extends AutoCloseable {
  /** Starts clients. The simulation supplies its own. */
  @FunctionalInterface
  interface Factory {
    /** Must not block or throw: invalid {@code credentials} end the client. */
    SourceClient startClient(String linkName, LinkCredentials credentials);
  }

  /** A connection. A broker answers the requests of each one in turn. */
  record Endpoint(Address address, String purpose) {}

  /**
   * A parsed response.
   *
   * @param memory holds the records of {@code body}. Retain it to use them after the callback
   */
  record Response(AbstractResponse body, short version, ReferenceCounted memory) {}

  /**
   * A request without a response.
   *
   * @param wasSent whether the source may have executed it
   * @param wasOversized whether the client has refused a response for its size. That may have been
   *     the response on another connection that closed at the same time
   */
  record Failure(String reason, boolean wasSent, boolean wasOversized) {
    public Failure(String reason, boolean wasSent) {
      this(reason, wasSent, /* wasOversized= */ false);
    }
  }

  /** Thread-safe. Tasks that are submitted after the client's end never run. */
  Scheduler getScheduler();

  /**
   * Connects if necessary, and runs one of the callbacks in a later task. {@code endpoint} must
   * have no other request in progress.
   */
  void sendRequest(
      Endpoint endpoint,
      AbstractRequest.Builder<?> request,
      int timeoutMs,
      Consumer<Response> onResponse,
      Consumer<Failure> onFailure);

  /** Returns whether retained responses leave room for another large one. */
  boolean hasResponseMemory();

  /** Completes with the reason if an exception ends the client. Thread-safe. */
  CompletableFuture<String> getFailure();

  /** Drops all requests and tasks. Thread-safe, and does not block. */
  @Override
  void close();
}
