# A listener's checked exception reached the office

**Found by** an independent tester of the embedded office (a model).

**Cause.** The office caught only `RuntimeException` from a listener. Kotlin code, or a failed assertion, throws others, and later listeners then missed the delivery.

**Fix.** It catches every exception, and assertion and linkage errors.

**Test.** `EmbeddedListenerTest`.
