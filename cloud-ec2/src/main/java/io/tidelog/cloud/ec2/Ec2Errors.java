package io.tidelog.cloud.ec2;

import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import java.util.List;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.ec2.model.Ec2Exception;

/** Converts the failures of the EC2 API. */
final class Ec2Errors {
  static final String VOLUME_NOT_FOUND = "InvalidVolume.NotFound";

  private Ec2Errors() {}

  /** Returns the response, or throws a {@link VolumeException}. */
  static <T> T callApi(Supplier<T> call) {
    try {
      return call.get();
    } catch (SdkException e) {
      throw convertError(e);
    }
  }

  /** Sends a request, and ignores the errors that its repetition can cause. */
  static void sendRequest(Runnable request, String... toleratedCodes) {
    try {
      request.run();
    } catch (SdkException e) {
      if (!List.of(toleratedCodes).contains(getCode(e))) {
        throw convertError(e);
      }
    }
  }

  private static VolumeException convertError(SdkException error) {
    String code = getCode(error);
    Kind kind =
        switch (code) {
          case VOLUME_NOT_FOUND -> Kind.NOT_FOUND;
          case "RequestLimitExceeded" -> Kind.THROTTLED;
          case "AttachmentLimitExceeded",
              "InvalidVolume.ZoneMismatch",
              "InvalidInstanceID.NotFound",
              "VolumeInUse",
              "VolumeLimitExceeded" ->
              Kind.REJECTED;
          default -> Kind.UNAVAILABLE;
        };
    return new VolumeException(kind, code + ": " + error.getMessage());
  }

  private static String getCode(SdkException error) {
    return error instanceof Ec2Exception response && response.awsErrorDetails() != null
        ? String.valueOf(response.awsErrorDetails().errorCode())
        : error.getClass().getSimpleName();
  }
}
