package io.tidelog.common.settings;

import io.tidelog.common.Address;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The definition of one setting. Modules declare theirs as public static constants.
 *
 * @param defaultText the default as a user would write it, or null if the setting is required
 * @param parser converts the text, or throws IllegalArgumentException saying what it expected
 * @param secret whether the value must stay out of logs, status output and process lists
 */
public record Setting<T>(
    String key,
    @Nullable String defaultText,
    String description,
    Function<String, T> parser,
    boolean secret) {

  public static <T> Setting<T> of(
      String key, @Nullable String defaultText, String description, Function<String, T> parser) {
    return new Setting<>(key, defaultText, description, parser, false);
  }

  public static Setting<String> ofString(
      String key, @Nullable String defaultText, String description) {
    return of(key, defaultText, description, text -> text);
  }

  /** Defines a secret, which is empty by default. */
  public static Setting<String> ofSecret(String key, String description) {
    return new Setting<>(key, "", description, text -> text, true);
  }

  public static Setting<Boolean> ofBoolean(String key, boolean defaultValue, String description) {
    return of(
        key,
        String.valueOf(defaultValue),
        description,
        text ->
            switch (text.toLowerCase(Locale.ROOT)) {
              case "true" -> true;
              case "false" -> false;
              default -> throw new IllegalArgumentException("expected true or false");
            });
  }

  public static Setting<Integer> ofInt(
      String key, @Nullable Integer defaultValue, int min, int max, String description) {
    return of(
        key,
        Objects.toString(defaultValue, null),
        description,
        text -> (int) Quantities.parseQuantity(key, text, min, max));
  }

  public static Setting<Long> ofLong(
      String key, long defaultValue, long min, long max, String description) {
    return of(
        key,
        String.valueOf(defaultValue),
        description,
        text -> Quantities.parseQuantity(key, text, min, max));
  }

  public static Setting<Address> ofAddress(
      String key, @Nullable String defaultText, String description) {
    return of(key, defaultText, description, Address::parseAddress);
  }

  /** Defines a comma-separated list. */
  public static <T> Setting<List<T>> ofList(
      String key,
      @Nullable String defaultText,
      String description,
      Function<String, T> elementParser) {
    return of(
        key,
        defaultText,
        description,
        text ->
            Arrays.stream(text.split(",", -1))
                .map(String::strip)
                .filter(element -> !element.isEmpty())
                .map(elementParser)
                .toList());
  }

  /** Defines a choice among the constants of an enum, in any letter case. */
  public static <E extends Enum<E>> Setting<E> ofEnum(
      String key, E defaultValue, String description) {
    List<E> constants = List.of(defaultValue.getDeclaringClass().getEnumConstants());
    String expectation =
        "expected one of "
            + constants.stream().map(Enum::name).toList().toString().toLowerCase(Locale.ROOT);
    return of(
        key,
        defaultValue.name().toLowerCase(Locale.ROOT),
        description,
        text ->
            constants.stream()
                .filter(constant -> constant.name().equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(expectation)));
  }
}
