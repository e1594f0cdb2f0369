package org.apache.kafka.coordinator.group;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * Marks a test of a correction to Kafka's coordinator. Once the test has passed, it runs again with
 * Kafka's own shard and must fail. After an upgrade of Kafka, this shows which corrections can go.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(Correction.Interceptor.class)
@interface Correction {
  /** The class that has the correction. */
  Class<?> value();

  /** Repeats a test on a new instance of its class. */
  final class Interceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> invocation,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context)
        throws Throwable {
      invocation.proceed();
      Method method = call.getExecutable();
      assertThrows(
          Throwable.class,
          () ->
              ScopedValue.where(ShardFixture.UNMODIFIED_KAFKA, true)
                  .call(
                      () ->
                          ReflectionSupport.invokeMethod(
                              method,
                              ReflectionSupport.newInstance(call.getTargetClass()),
                              call.getArguments().toArray())),
          "Kafka passes this test without " + method.getAnnotation(Correction.class).value());
    }

    @Override
    public void interceptTestTemplateMethod(
        Invocation<Void> invocation,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context)
        throws Throwable {
      interceptTestMethod(invocation, call, context);
    }
  }
}
