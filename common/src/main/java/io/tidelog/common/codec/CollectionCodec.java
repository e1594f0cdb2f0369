package io.tidelog.common.codec;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;

/** Encodes a List or a Set as a group of its elements. */
record CollectionCodec(FieldType elementType, boolean isSet) implements ValueCodec {
  @Override
  public void writeValue(Encoder encoder, Object value) throws IOException {
    for (Object element : (Collection<?>) value) {
      elementType.writeElement(encoder, element);
    }
  }

  @Override
  public Object readValue(Decoder decoder) throws IOException {
    var elements = new ArrayList<@Nullable Object>();
    int fieldNumber;
    while ((fieldNumber = decoder.readFieldNumber()) != Decoder.NO_FIELD) {
      elements.add(elementType.readElement(decoder, fieldNumber));
    }
    // Every partition of a view has such lists.
    if (elements.isEmpty()) {
      return createDefault();
    }
    if (elements.size() == 1 && !isSet) {
      return Collections.singletonList(elements.getFirst());
    }
    return isSet
        ? Collections.unmodifiableSet(new LinkedHashSet<>(elements))
        : Collections.unmodifiableList(elements);
  }

  @Override
  public Object createDefault() {
    return isSet ? Collections.emptySet() : Collections.emptyList();
  }
}
