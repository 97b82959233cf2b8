package dev.slicerelay.testkit;

/** Marks the assertion of a test that shows an entry of docs/known-issues.md. */
public final class KnownIssue {
    /** Assertions of the correct behavior. */
    @FunctionalInterface
    public interface Assertions {
        void run() throws Exception;
    }

    private KnownIssue() {}

    /**
     * Returns if {@code assertions} throws the expected {@link AssertionError}, and fails the test if it passes or throws anything else.
     * The test's set-up belongs before this call, so that its failure fails the test.
     *
     * @param title the issue's title on that page
     * @param expectedMessage a part of the error's message, in which one space stands for any whitespace
     */
    public static void expectFailure(String title, String expectedMessage, Assertions assertions) {
        try {
            assertions.run();
        } catch (AssertionError e) {
            String message = String.valueOf(e.getMessage()).replaceAll("\\s+", " ");
            if (!message.contains(expectedMessage)) {
                throw new AssertionError(
                        "the known issue \"" + title + "\" should fail with <" + expectedMessage
                                + ">, but failed with <" + message + ">",
                        e);
            }
            return;
        } catch (Exception e) {
            throw new IllegalStateException(
                    "the test of the known issue \"" + title + "\" failed outside an assertion", e);
        }
        throw new AssertionError("the known issue \"" + title
                + "\" did not occur; remove its entry from docs/known-issues.md and this call of expectFailure");
    }
}
