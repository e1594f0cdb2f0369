package io.tidelog.metadata.state;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** The state at one version, which is not encoded yet. Immutable, so any thread may encode it. */
public interface SnapshotImage {
  void writeSnapshot(OutputStream output) throws IOException;

  default byte[] encodeSnapshot() {
    var output = new ByteArrayOutputStream();
    try {
      writeSnapshot(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }
}
