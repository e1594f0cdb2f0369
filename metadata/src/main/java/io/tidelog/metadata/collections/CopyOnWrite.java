package io.tidelog.metadata.collections;

import java.util.function.UnaryOperator;

/** Holds a small mutable collection, and copies it at the first write after each snapshot. */
public final class CopyOnWrite<C> {
  private final UnaryOperator<C> copier;
  private C collection;
  private boolean shared;

  public CopyOnWrite(C collection, UnaryOperator<C> copier) {
    this.collection = collection;
    this.copier = copier;
  }

  /** Returns a holder whose collection no later write to this holder changes. */
  public CopyOnWrite<C> createSnapshot() {
    var snapshot = new CopyOnWrite<>(collection, copier);
    snapshot.shared = true;
    shared = true;
    return snapshot;
  }

  /** The result must not be modified, and is current until the next {@link #getForWrite}. */
  public C getForRead() {
    return collection;
  }

  public C getForWrite() {
    if (shared) {
      collection = copier.apply(collection);
      shared = false;
    }
    return collection;
  }
}
