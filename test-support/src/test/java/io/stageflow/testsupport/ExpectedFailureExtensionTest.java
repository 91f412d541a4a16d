package io.stageflow.testsupport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;
import org.opentest4j.TestAbortedException;

class ExpectedFailureExtensionTest {
    @Test
    void abortsTestThatFailsWithExpectedMessage() {
        assertThatThrownBy(() -> runMarkedTest(() -> {
                    throw new AssertionError("[message count] expected 1");
                }))
                .isInstanceOf(TestAbortedException.class)
                .hasMessageContaining("issue=X1");
    }

    @Test
    void rethrowsOtherFailure() {
        AssertionError failure = new AssertionError("the cluster did not start");
        assertThatThrownBy(() -> runMarkedTest(() -> {
                    throw failure;
                }))
                .isSameAs(failure);
    }

    @Test
    void failsTestThatPasses() {
        assertThatThrownBy(() -> runMarkedTest(() -> null))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("issue=X1 passed");
    }

    private static void runMarkedTest(Invocation<Void> invocation) throws Throwable {
        ExpectedFailureExtension.expectFailure(invocation, MarkedTest.class.getMethod("showBug"));
    }

    interface MarkedTest {
        @ExpectedFailure(issue = "X1", message = "message count")
        void showBug();
    }
}
