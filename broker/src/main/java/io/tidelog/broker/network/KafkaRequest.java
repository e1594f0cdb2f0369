package io.tidelog.broker.network;

import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestContext;

/** A parsed request. Its body is on the heap, so a handler may keep it. */
public record KafkaRequest(RequestContext context, AbstractRequest body) {
  public <T extends AbstractRequest> T getBody(Class<T> type) {
    return type.cast(body);
  }

  public short getVersion() {
    return context.apiVersion();
  }
}
