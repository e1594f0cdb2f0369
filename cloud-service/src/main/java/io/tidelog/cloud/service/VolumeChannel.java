package io.tidelog.cloud.service;

import io.tidelog.cloud.volume.VolumeException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Carries requests to one volume service node. */
interface VolumeChannel {
  /** Takes over the request's data. A failed future means that the outcome is unknown. */
  CompletableFuture<VolumeResponse> sendRequest(VolumeRequest request);

  /** Sends {@code request} and converts the response, or fails with {@link VolumeException}. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback completes the result in every case.
  default <R extends VolumeResponse, T> CompletableFuture<T> callService(
      VolumeRequest request, Class<R> responseType, Function<R, T> converter) {
    var result = new CompletableFuture<T>();
    sendRequest(request)
        .whenComplete(
            (response, error) -> {
              if (responseType.isInstance(response)) {
                result.complete(converter.apply(responseType.cast(response)));
              } else if (response instanceof VolumeResponse.Failed failure) {
                result.completeExceptionally(
                    new VolumeException(failure.kind(), failure.message()));
              } else {
                result.completeExceptionally(
                    new VolumeException(
                        VolumeException.Kind.UNAVAILABLE,
                        error == null
                            ? "Unexpected response " + response
                            : String.valueOf(error.getMessage())));
              }
            });
    return result;
  }

  default CompletableFuture<Void> callService(VolumeRequest request) {
    return callService(request, VolumeResponse.Completed.class, _ -> null);
  }
}
