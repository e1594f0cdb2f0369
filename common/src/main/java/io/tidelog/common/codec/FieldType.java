package io.tidelog.common.codec;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The declared type of a record's component, or of a collection's element, key or value. */
record FieldType(ValueCodec codec, boolean nullable) {
  /** The field number of a collection's element. */
  static final int ELEMENT_FIELD = 1;

  /** The field number of a varint that replaces a null element. */
  static final int NULL_ELEMENT_FIELD = 2;

  void checkNullable() {
    if (!nullable) {
      throw new CodecException("The value is null but not declared @Nullable");
    }
  }

  void writeElement(Encoder encoder, @Nullable Object element) throws IOException {
    if (element == null) {
      checkNullable();
      encoder.getOutput().writeBool(NULL_ELEMENT_FIELD, true);
    } else {
      encoder.writeField(ELEMENT_FIELD, codec, element);
    }
  }

  @Nullable Object readElement(Decoder decoder, int fieldNumber) throws IOException {
    if (fieldNumber == ELEMENT_FIELD) {
      return decoder.readField(codec);
    }
    if (fieldNumber != NULL_ELEMENT_FIELD) {
      throw new CodecException("Expected an element, found fieldNumber=" + fieldNumber);
    }
    checkNullable();
    decoder.skipField();
    return null;
  }
}
