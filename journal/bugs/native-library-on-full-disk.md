# An embedded office that started on a full disk never recovered

**Found by** an independent tester of the embedded office (a model).

**Symptom.** With `java.io.tmpdir` full, the first retry stopped the office with an `UnsatisfiedLinkError`.

**Cause.** The SQLite driver tries to extract its native library only once. zstd-jni extracts its own in class initializers, which also run once.

**Fix.** The office calls both loaders itself, and retries their failures like an unavailable database.

**Test.** `OfficeStartTest.retriesTheExtractionOfANativeLibrary`.
