package dev.slicerelay.store.rows;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Tells the kernel how a file mapping is read. Without that, each page fault reads the device's whole read-ahead window, which can
 * be 8 MiB for one row. Advice affects only speed, so it is skipped on a platform without {@code posix_madvise}.
 */
final class MappingAdvice {
    // Linux and macOS agree on these values.
    private static final int RANDOM = 1;
    private static final int WILL_NEED = 3;

    private static final @Nullable MethodHandle ADVISE = findFunction();

    /** The sizes of a page on the supported platforms. The kernel refuses a range that does not start at one. */
    private static final int[] PAGE_SIZES = {4 << 10, 16 << 10, 64 << 10};

    private MappingAdvice() {}

    @SuppressWarnings("restricted")
    private static @Nullable MethodHandle findFunction() {
        Linker linker = Linker.nativeLinker();
        FunctionDescriptor descriptor = FunctionDescriptor.of(
                ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT);
        return linker.defaultLookup()
                .find("posix_madvise")
                .map(function -> linker.downcallHandle(function, descriptor))
                .orElse(null);
    }

    /** Makes a page fault in {@code mapping} read one page. */
    static void adviseRandomAccess(MemorySegment mapping) {
        callFunction(mapping, RANDOM);
    }

    /** Starts to read the bytes in [start, end) that {@code mapping} has, and does not wait for them. */
    static void startRead(MemorySegment mapping, long start, long end) {
        for (int pageSize : PAGE_SIZES) {
            long alignedStart = start & -pageSize;
            if (callFunction(
                    mapping.asSlice(alignedStart, Math.min(end, mapping.byteSize()) - alignedStart), WILL_NEED)) {
                return;
            }
        }
    }

    private static boolean callFunction(MemorySegment range, int advice) {
        try {
            // A call with the mapping itself would make a concurrent close fail, whereas advice for an unmapped range
            // is harmless.
            MemorySegment start = MemorySegment.ofAddress(range.address());
            return ADVISE == null || (int) ADVISE.invokeExact(start, range.byteSize(), advice) == 0;
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("posix_madvise failed for advice " + advice, e);
        }
    }
}
