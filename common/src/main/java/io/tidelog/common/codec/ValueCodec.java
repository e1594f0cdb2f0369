package io.tidelog.common.codec;

import com.google.protobuf.WireFormat;
import java.io.IOException;

/** The encoding of one type as a Protocol Buffers field. */
interface ValueCodec {
  default int getWireType() {
    return WireFormat.WIRETYPE_START_GROUP;
  }

  /** Writes what follows the field's tag, without the end tag of a group. */
  void writeValue(Encoder encoder, Object value) throws IOException;

  /** Reads what follows the field's tag, including the end tag of a group. */
  Object readValue(Decoder decoder) throws IOException;

  /** Returns the value of a non-null component whose field is absent. */
  Object createDefault();
}
