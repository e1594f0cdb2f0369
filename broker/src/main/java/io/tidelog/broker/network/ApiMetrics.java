package io.tidelog.broker.network;

import io.netty.buffer.ByteBuf;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;

/** Counts the responses and errors of each API other than Produce and Fetch. Thread-safe. */
final class ApiMetrics {
  private final Counter responses;
  private final Counter errors;

  ApiMetrics(PrometheusRegistry registry) {
    responses =
        Counter.builder()
            .name("tidelog_kafka_api_requests_total")
            .help("Answered requests other than Produce and Fetch")
            .labelNames("api")
            .withoutExemplars()
            .register(registry);
    errors =
        Counter.builder()
            .name("tidelog_kafka_api_errors_total")
            .help("Error codes in those responses that have at most 16 KiB")
            .labelNames("api", "error")
            .withoutExemplars()
            .register(registry);
  }

  /** Does not advance {@code body}. Parsing a large response would cost more than producing it. */
  void recordResponse(RequestHeader header, ByteBuf body) {
    String apiName = header.apiKey().name;
    responses.labelValues(apiName).inc();
    if (body.readableBytes() <= DispatchedRequest.SMALL_RESPONSE_BYTES) {
      countErrors(header, body)
          .forEach(
              (error, count) -> {
                if (error != Errors.NONE) {
                  errors.labelValues(apiName, error.name()).inc(count);
                }
              });
    }
  }

  private static Map<Errors, Integer> countErrors(RequestHeader header, ByteBuf body) {
    try {
      return AbstractResponse.parseResponse(
              header.apiKey(), new ByteBufferAccessor(body.nioBuffer()), header.apiVersion())
          .errorCounts();
    } catch (RuntimeException e) {
      // Kafka's client classes reject some responses that echo an invalid request.
      return Map.of(Errors.INVALID_REQUEST, 1);
    }
  }
}
