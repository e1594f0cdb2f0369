package io.tidelog.broker.network;

import io.tidelog.broker.compatibility.ClientTrait;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestContext;

/**
 * A parsed request. Its body is on the heap, so a handler may keep it.
 *
 * @param executor runs the request's further steps one at a time, charged to its tenant
 * @param arrivalTimeNs the earliest time at which the request may have reached this broker
 * @param isCancelled whether the request's connection has closed
 */
public record KafkaRequest(
    RequestContext context,
    AbstractRequest body,
    Executor executor,
    ClientState client,
    long arrivalTimeNs,
    BooleanSupplier isCancelled) {
  /** Creates a request that is never cancelled. */
  public KafkaRequest(
      RequestContext context, AbstractRequest body, Executor executor, ClientState client) {
    this(context, body, executor, client, System.nanoTime(), () -> false);
  }

  public <T extends AbstractRequest> T getBody(Class<T> type) {
    return type.cast(body);
  }

  /** Tests a trait of the connection or of this request. */
  public boolean hasTrait(ClientTrait trait) {
    return client().getProfile().hasTrait(trait, context.header);
  }

  public KafkaRequest withBody(AbstractRequest newBody) {
    return new KafkaRequest(context, newBody, executor, client, arrivalTimeNs, isCancelled);
  }

  public short getVersion() {
    return context.apiVersion();
  }

  public Object getTenant() {
    return ClientState.getTenant(context.principal, context.clientAddress);
  }
}
