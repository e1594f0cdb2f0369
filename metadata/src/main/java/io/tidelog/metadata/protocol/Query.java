package io.tidelog.metadata.protocol;

/** A linearizable read of the controller's state, whose result is a record of type {@code R}. */
public sealed interface Query<R> permits ClockQuery, ClusterQuery, HistoryQuery, ReaderQuery {
  Class<R> getResultType();
}
