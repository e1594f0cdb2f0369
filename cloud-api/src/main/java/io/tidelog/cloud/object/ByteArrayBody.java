package io.tidelog.cloud.object;

import java.io.ByteArrayInputStream;
import java.io.InputStream;

/** Object content in a heap array, which the caller must not modify until the put completes. */
public record ByteArrayBody(byte[] content) implements ObjectStore.ObjectBody {
  @Override
  public long getSizeBytes() {
    return content.length;
  }

  @Override
  public InputStream openStream() {
    return new ByteArrayInputStream(content);
  }
}
