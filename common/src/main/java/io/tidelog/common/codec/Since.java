package io.tidelog.common.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record or an enum constant that only nodes of the given {@link FeatureLevel} understand.
 * An appended component that an earlier release must not skip is a nullable record with this
 * annotation.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface Since {
  int value();
}
