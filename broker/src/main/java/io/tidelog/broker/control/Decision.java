package io.tidelog.broker.control;

import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.ConditionalCommand;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What an administrative request does in one version of the controller's state.
 *
 * @param command null if the request changes nothing
 * @param buildAnswer receives the item results of the applied command
 */
public record Decision<T>(
    @Nullable ConditionalCommand command, Function<List<CommandResult.Item>, T> buildAnswer) {
  public static <T> Decision<T> createDecision(@Nullable ConditionalCommand command, T answer) {
    return new Decision<>(command, _ -> answer);
  }
}
