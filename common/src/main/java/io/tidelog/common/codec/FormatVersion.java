package io.tidelog.common.codec;

/** The version that stored formats carry in their headers. */
public final class FormatVersion {
  public static final byte OLDEST = 1;
  public static final byte CURRENT = 2;

  private FormatVersion() {}

  public static boolean isReadable(int version) {
    return version >= OLDEST && version <= CURRENT;
  }
}
