package io.stageflow.testsupport;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        expectFailure(invocation, method.getExecutable());
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        expectFailure(invocation, method.getExecutable());
    }

    static void expectFailure(Invocation<@Nullable Void> invocation, Method method) throws Throwable {
        ExpectedFailure expected = method.getAnnotation(ExpectedFailure.class);
        try {
            invocation.proceed();
        } catch (Throwable failure) {
            if (String.valueOf(failure.getMessage()).contains(expected.message())) {
                throw new TestAbortedException("Failed as expected: issue=" + expected.issue(), failure);
            }
            throw failure;
        }
        throw new AssertionError(
                "The test of issue=%s passed. Remove @ExpectedFailure and its entry in known-issues.md."
                        .formatted(expected.issue()));
    }
}
