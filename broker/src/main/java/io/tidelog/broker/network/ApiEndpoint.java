package io.tidelog.broker.network;

import java.util.function.Function;

/** The inclusive version range of an API, and the factory of its processor for each connection. */
public record ApiEndpoint(
    short minVersion, short maxVersion, Function<Connection, RequestProcessor> processorFactory) {}
