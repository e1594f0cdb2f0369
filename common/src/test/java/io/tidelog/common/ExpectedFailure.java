package io.tidelog.common;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. The test runs, and a failed assertion is reported without
 * failing the build. Any other exception still fails it.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureInterceptor.class)
public @interface ExpectedFailure {
  /** The bug's id, which names its file in the journal. */
  String bug();

  /**
   * Whether the bug shows in every run. If so, a pass fails the build until the mark is removed.
   * Otherwise the test cannot fail, and runs only with {@code -Dtidelog.test.intermittent=true}.
   */
  boolean deterministic() default true;
}
