package io.tidelog.wal;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;

/** A WAL lacks data that it confirmed, or has data that this version cannot read. */
public final class CorruptWalException extends RuntimeException {
  private static final long serialVersionUID = 1;

  @FormatMethod
  public CorruptWalException(String format, Object... arguments) {
    super(String.format(Locale.ROOT, format, arguments));
  }
}
