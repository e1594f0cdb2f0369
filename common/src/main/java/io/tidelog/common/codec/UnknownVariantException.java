package io.tidelog.common.codec;

/** The input has a variant or an enum constant that a later release added. */
public final class UnknownVariantException extends CodecException {
  private static final long serialVersionUID = 1;

  UnknownVariantException(Class<?> type, int tag) {
    super(
        "%s has no variant with tag=%d in this release; upgrade this node"
            .formatted(type.getSimpleName(), tag));
  }
}
