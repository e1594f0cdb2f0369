package io.tidelog.link.control;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link LinkRequest}.
 *
 * @param lines the report, or the reason why the request is not DONE
 * @param status only for {@link LinkRequest.Describe}
 */
public record LinkResponse(Outcome outcome, List<String> lines, @Nullable LinkStatus status) {
  /** What the operator's command does next. */
  public enum Outcome {
    DONE,
    REFUSED,
    RETRY
  }

  static LinkResponse createReport(List<String> lines) {
    return new LinkResponse(Outcome.DONE, lines, null);
  }

  public static LinkResponse createFailure(LinkException failure) {
    return new LinkResponse(
        failure.isRetriable() ? Outcome.RETRY : Outcome.REFUSED,
        failure.getMessage().lines().toList(),
        null);
  }
}
