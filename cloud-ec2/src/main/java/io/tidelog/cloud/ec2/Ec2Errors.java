package io.tidelog.cloud.ec2;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.ec2.model.Ec2Exception;

/** Converts the failures of the EC2 API. */
final class Ec2Errors {
  static final String VOLUME_NOT_FOUND = "InvalidVolume.NotFound";
  static final String INSTANCE_NOT_FOUND = "InvalidInstanceID.NotFound";

  private Ec2Errors() {}

  /** Returns the response, or throws a {@link VolumeException}. */
  static <T> T callApi(Supplier<T> call) {
    try {
      return call.get();
    } catch (SdkException e) {
      throw convertError(e);
    }
  }

  /** Returns the response, or nothing if the error has one of {@code toleratedCodes}. */
  @CanIgnoreReturnValue
  static <T> Optional<T> sendRequest(Supplier<T> request, String... toleratedCodes) {
    try {
      return Optional.of(request.get());
    } catch (SdkException e) {
      if (List.of(toleratedCodes).contains(getCode(e))) {
        return Optional.empty();
      }
      throw convertError(e);
    }
  }

  private static VolumeException convertError(SdkException error) {
    String code = getCode(error);
    Kind kind =
        switch (code) {
          case VOLUME_NOT_FOUND -> Kind.NOT_FOUND;
          case "RequestLimitExceeded" -> Kind.THROTTLED;
          case "AttachmentLimitExceeded",
              "IncorrectInstanceState",
              "InvalidVolume.ZoneMismatch",
              "InvalidVolumeID.ZoneMismatch",
              INSTANCE_NOT_FOUND,
              "MaxIOPSLimitExceeded",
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
