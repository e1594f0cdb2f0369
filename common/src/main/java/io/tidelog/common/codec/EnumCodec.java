package io.tidelog.common.codec;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Encodes an enum constant as its ordinal. */
final class EnumCodec implements ValueCodec {
  private final Class<?> type;
  private final List<?> constants;
  private final Map<String, Integer> requiredLevelsByName = new HashMap<>();

  EnumCodec(Class<?> type) {
    this.type = type;
    constants = List.of(type.getEnumConstants());
    for (Field field : type.getFields()) {
      requiredLevelsByName.put(field.getName(), FeatureLevel.getRequiredLevel(field));
    }
  }

  @Override
  public int getWireType() {
    return ScalarCodec.INT.getWireType();
  }

  @Override
  public void writeValue(Encoder encoder, Object value) throws IOException {
    var constant = (Enum<?>) value;
    encoder.requireLevel(requiredLevelsByName.getOrDefault(constant.name(), FeatureLevel.INITIAL));
    encoder.getOutput().writeSInt64NoTag(constant.ordinal());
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
