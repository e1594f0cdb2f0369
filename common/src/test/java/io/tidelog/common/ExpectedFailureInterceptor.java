package io.tidelog.common;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureInterceptor implements ExecutionCondition, InvocationInterceptor {
  @Override
  public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
    ExpectedFailure mark = context.getRequiredTestMethod().getAnnotation(ExpectedFailure.class);
    return mark.deterministic() || Boolean.getBoolean("tidelog.test.intermittent")
        ? ConditionEvaluationResult.enabled(null)
        : ConditionEvaluationResult.disabled(
            "bug=%s shows intermittently; run with -Dtidelog.test.intermittent=true"
                .formatted(mark.bug()));
  }

  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    runTest(invocation, method.getExecutable().getAnnotation(ExpectedFailure.class));
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(invocation, method, context);
  }

  private static void runTest(Invocation<Void> invocation, ExpectedFailure mark) throws Throwable {
    try {
      invocation.proceed();
    } catch (AssertionError e) {
      throw new TestAbortedException(
          "Expected failure of bug=%s: %s".formatted(mark.bug(), e.getMessage()), e);
    }
    assertFalse(
        mark.deterministic(),
        "The test of bug=%s passed; remove @ExpectedFailure and the known issue"
            .formatted(mark.bug()));
  }
}
