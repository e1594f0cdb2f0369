package io.tidelog.metadata.history;

/** The byte range of a block: a payload and a trailer with its format version and checksum. */
public record BlockLocation(ObjectId objectId, int position, int sizeBytes) {
  public static final int TRAILER_SIZE_BYTES = 5;

  public int getEndPosition() {
    return position + sizeBytes;
  }

  public int getPayloadSizeBytes() {
    return sizeBytes - TRAILER_SIZE_BYTES;
  }
}
