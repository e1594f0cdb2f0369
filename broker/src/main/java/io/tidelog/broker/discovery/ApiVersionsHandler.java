package io.tidelog.broker.discovery;

import io.tidelog.broker.network.ApiEndpoint;
import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.EncodingHandler;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.network.ResponseBody;
import io.tidelog.metadata.model.ClusterView;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;

/** ApiVersions, derived from the listener's endpoints. */
public final class ApiVersionsHandler implements EncodingHandler {
  private final Map<ApiKeys, ApiEndpoint> endpoints;
  private final Map<String, Short> featureLevels;
  private final Supplier<ClusterView> view;
  private final int brokerId;
  private final Consumer<KafkaRequest> handshakeListener;

  /** {@code endpoints} may still be filled until the first request. */
  public ApiVersionsHandler(
      Map<ApiKeys, ApiEndpoint> endpoints,
      Map<String, Short> featureLevels,
      Supplier<ClusterView> view,
      int brokerId,
      Consumer<KafkaRequest> handshakeListener) {
    this.handshakeListener = handshakeListener;
    this.endpoints = endpoints;
    this.featureLevels = featureLevels;
    this.view = view;
    this.brokerId = brokerId;
  }

  @Override
  public CompletableFuture<ResponseBody> handleRequest(KafkaRequest request, ClientState client) {
    ApiVersionsRequest body = request.getBody(ApiVersionsRequest.class);
    Errors error = checkRequest(body);
    if (error != Errors.NONE) {
      return CompletableFuture.failedFuture(error.exception());
    }
    client.recordHandshake(
        request.getVersion(),
        body.data().clientSoftwareName(),
        body.data().clientSoftwareVersion());
    handshakeListener.accept(request);
    return CompletableFuture.completedFuture(
        ResponseBody.fromMessage(createResponse(), request.getVersion()));
  }

  private Errors checkRequest(ApiVersionsRequest body) {
    if (body.hasUnsupportedRequestVersion()) {
      return Errors.UNSUPPORTED_VERSION;
    }
    if (!body.isValid()) {
      return Errors.INVALID_REQUEST;
    }
    ApiVersionsRequestData data = body.data();
    // The client reached another broker or cluster than its metadata names for this address.
    boolean misrouted =
        data.clusterId() != null
            && (data.nodeId() != brokerId || !data.clusterId().equals(view.get().clusterId()));
    return misrouted ? Errors.REBOOTSTRAP_REQUIRED : Errors.NONE;
  }

  private ApiVersionsResponseData createResponse() {
    var response = new ApiVersionsResponseData();
    // librdkafka before 2.11.1 disables gzip, snappy and lz4 unless Produce version 0 is listed.
    endpoints.forEach(
        (apiKey, endpoint) ->
            response
                .apiKeys()
                .add(
                    new ApiVersionsResponseData.ApiVersion()
                        .setApiKey(apiKey.id)
                        .setMinVersion(apiKey == ApiKeys.PRODUCE ? 0 : endpoint.minVersion())
                        .setMaxVersion(endpoint.maxVersion())));
    featureLevels.forEach(
        (name, level) -> {
          response
              .supportedFeatures()
              .add(
                  new ApiVersionsResponseData.SupportedFeatureKey()
                      .setName(name)
                      .setMinVersion(level)
                      .setMaxVersion(level));
          response
              .finalizedFeatures()
              .add(
                  new ApiVersionsResponseData.FinalizedFeatureKey()
                      .setName(name)
                      .setMinVersionLevel(level)
                      .setMaxVersionLevel(level));
          response.setFinalizedFeaturesEpoch(0);
        });
    return response;
  }
}
