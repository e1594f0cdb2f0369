package io.tidelog.broker.network;

/** A request in progress. Every method runs on the event loop of its connection. */
public interface PendingResponse {
  /**
   * Appends the response, or returns false and arranges a later {@link Connection#wakeUp}. Called
   * only when all earlier responses of the connection have been written.
   */
  boolean tryWrite(ResponseOutput output);

  /** Continues a delayed request. Called on the connection's latest request at each wake-up. */
  default void resumeRequest() {}

  /** Returns whether a Produce request may start before this one is answered. */
  default boolean allowsPipelining() {
    return false;
  }

  /** Returns a constant that is proportional to the memory held until the response is written. */
  default int getWeight() {
    return 1;
  }

  /** Ends a voluntary wait, because a request of another API is queued behind this one. */
  default void endWait() {}

  /**
   * Returns whether the connection may change its loop before this, its only request, is answered.
   */
  default boolean allowsMove() {
    return false;
  }

  /** Returns whether the request continues after a close. It must then write no response. */
  default boolean outlivesConnection() {
    return false;
  }

  /** Returns the most memory that a request holds if it outlives its connection. */
  default long getChargedBytes() {
    return 0;
  }

  /** Releases resources, because the connection has closed. */
  default void cancelRequest() {}
}
