package io.tidelog.controller;

import java.util.concurrent.Executor;

/**
 * The threads that work on immutable copies of the state, so that the state's thread does not.
 *
 * @param encoder builds and encodes large responses whose size follows a change or a request. A
 *     takeover waits for these
 * @param scanner does what takes time in proportion to all partitions: full views and job plans
 */
public record Workers(Executor encoder, Executor scanner) {}
