package io.tidelog.history;

import io.tidelog.cloud.object.ObjectStore;

/** Clients of the same bucket with separate connections, so that no purpose delays another. */
public record HistoryStores(ObjectStore upload, ObjectStore read, ObjectStore maintenance) {}
