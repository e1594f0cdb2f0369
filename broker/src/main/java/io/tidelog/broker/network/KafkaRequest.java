package io.tidelog.broker.network;

import static java.util.Objects.requireNonNullElse;

import io.netty.util.NetUtil;
import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.metadata.model.Actor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;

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

  /** Creates a request of the broker itself, for an operation that does not authorize it. */
  public static KafkaRequest createInternalRequest(AbstractRequest body, Executor executor) {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var context =
        new RequestContext(
            new RequestHeader(body.apiKey(), body.version(), "tidelog", 0),
            "internal",
            address.getAddress(),
            KafkaPrincipal.ANONYMOUS,
            ListenerName.forSecurityProtocol(SecurityProtocol.PLAINTEXT),
            SecurityProtocol.PLAINTEXT,
            ClientInformation.EMPTY,
            /* fromPrivilegedListener= */ false);
    return new KafkaRequest(
        context, body, executor, new ClientState(address, context.listenerName()));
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

  public KafkaRequest withArrivalTime(long timeNs) {
    return new KafkaRequest(context, body, executor, client, timeNs, isCancelled);
  }

  public short getVersion() {
    return context.apiVersion();
  }

  public Object getTenant() {
    return ClientState.getTenant(context.principal, context.clientAddress);
  }

  public Actor getActor() {
    return new Actor(
        context.principal.toString(),
        NetUtil.toAddressString(context.clientAddress),
        requireNonNullElse(context.clientId(), ""));
  }
}
