package io.tidelog.common.codec;

import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes a Map as a group whose elements are alternately a key and its value. */
record MapCodec(FieldType keyType, FieldType valueType) implements ValueCodec {
  @Override
  public void writeValue(Encoder encoder, Object value) throws IOException {
    for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
      keyType.writeElement(encoder, entry.getKey());
      valueType.writeElement(encoder, entry.getValue());
    }
  }

  @Override
  public Object readValue(Decoder decoder) throws IOException {
    var map = new LinkedHashMap<@Nullable Object, @Nullable Object>();
    int fieldNumber;
    while ((fieldNumber = decoder.readFieldNumber()) != Decoder.NO_FIELD) {
      map.put(
          keyType.readElement(decoder, fieldNumber),
          valueType.readElement(decoder, decoder.readFieldNumber()));
    }
    return Collections.unmodifiableMap(map);
  }

  @Override
  public Object createDefault() {
    return Collections.emptyMap();
  }
}
