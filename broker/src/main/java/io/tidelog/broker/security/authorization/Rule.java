package io.tidelog.broker.security.authorization;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiMessage;

/** The authorization of one API. An ApiException that it throws refuses the whole request. */
@FunctionalInterface
interface Rule {
  CompletableFuture<? extends ApiMessage> handleCall(AuthorizedRequest call);
}
