package io.tidelog.metadata.model;

import static java.util.Objects.requireNonNullElse;

import io.netty.buffer.ByteBufUtil;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One row of the audit log. Component names are JSON field names. Every text may be a client's.
 *
 * @param timeMs the controller leader's wall time
 * @param count the number of equal events that this row stands for
 */
public record AuditEvent(long timeMs, Category category, Actor actor, Change change, int count) {
  private static final int MAX_TEXT_LENGTH = 512;
  private static final int OVERHEAD_BYTES = 64;

  /** Each category has its own size limit, so that its events evict none of another. */
  public enum Category {
    /** An operator or an administrative client has requested it. */
    CHANGE,
    /** A node or an ordinary client has made it, as when a link follows its source. */
    AUTOMATIC,
    REFUSED_LOGIN
  }

  /** What has happened. A null value is absent or unknown. */
  public record Change(
      String action, String resource, @Nullable String oldValue, @Nullable String newValue) {
    public boolean hasEqualValues() {
      return oldValue != null && oldValue.equals(newValue);
    }
  }

  /** Creates an event to which the controller leader adds the time. */
  public AuditEvent(Category category, Actor actor, Change change) {
    this(0, category, actor, change, 1);
  }

  public AuditEvent withCount(int newCount) {
    return new AuditEvent(timeMs, category, actor, change, newCount);
  }

  /** Returns this event with a bounded size, and with {@code defaultAddress} if it has none. */
  public AuditEvent normalize(long newTimeMs, String defaultAddress) {
    return new AuditEvent(
        newTimeMs,
        category,
        new Actor(
            truncateText(actor.principal()),
            truncateText(actor.address().isEmpty() ? defaultAddress : actor.address()),
            truncateText(actor.clientId())),
        new Change(
            truncateText(change.action),
            truncateText(change.resource),
            change.oldValue == null ? null : truncateText(change.oldValue),
            change.newValue == null ? null : truncateText(change.newValue)),
        count);
  }

  /** Returns an upper bound of the encoded size. */
  public int computeSizeBytes() {
    return OVERHEAD_BYTES + streamTexts().mapToInt(ByteBufUtil::utf8Bytes).sum();
  }

  /** Returns whether one of the texts contains {@code lowerCaseText}, in any case. */
  public boolean containsText(String lowerCaseText) {
    return streamTexts().anyMatch(text -> text.toLowerCase(Locale.ROOT).contains(lowerCaseText));
  }

  private Stream<String> streamTexts() {
    return Stream.of(
        actor.principal(),
        actor.address(),
        actor.clientId(),
        change.action,
        change.resource,
        requireNonNullElse(change.oldValue, ""),
        requireNonNullElse(change.newValue, ""));
  }

  private static String truncateText(String text) {
    return text.length() <= MAX_TEXT_LENGTH
        ? text
        : text.substring(0, text.offsetByCodePoints(MAX_TEXT_LENGTH, -1)) + "…";
  }
}
