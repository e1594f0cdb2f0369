package io.tidelog.common.codec;

import java.io.IOException;
import java.util.List;

/** Encodes an enum constant as its ordinal. */
record EnumCodec(Class<?> type, List<?> constants) implements ValueCodec {
  @Override
  public int getWireType() {
    return ScalarCodec.INT.getWireType();
  }

  @Override
  public void writeValue(Encoder encoder, Object value) throws IOException {
    encoder.getOutput().writeSInt64NoTag(((Enum<?>) value).ordinal());
  }

  @Override
  public Object readValue(Decoder decoder) throws IOException {
    int ordinal = decoder.readInt(0, Integer.MAX_VALUE);
    if (ordinal >= constants.size()) {
      throw new UnknownVariantException(type, ordinal);
    }
    return constants.get(ordinal);
  }

  @Override
  public Object createDefault() {
    return constants.getFirst();
  }
}
