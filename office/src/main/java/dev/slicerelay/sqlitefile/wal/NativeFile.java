package dev.slicerelay.sqlitefile.wal;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A file descriptor of Linux on x86-64, with the calls that the JDK lacks. An interrupt does not close it. Thread-safe.
 *
 * <p>All calls share one method handle, because each signature costs an office CPU time and memory to link.
 */
@SuppressWarnings("restricted")
public final class NativeFile implements Closeable {
    /** An argument of {@code posix_fadvise}. */
    public enum Advice {
        NORMAL(0),
        RANDOM(1),
        WILL_NEED(3),
        DONT_NEED(4);

        private final int code;

        Advice(int code) {
            this.code = code;
        }
    }

    private static final int O_RDWR_CLOEXEC = 2 | 0x80000;
    private static final int O_DIRECT = 0x4000;
    private static final int RWF_NOWAIT = 8;
    private static final int F_GETLK = 5;
    private static final int F_OFD_GETLK = 36;
    private static final int F_OFD_SETLK = 37;
    private static final short F_WRLCK = 1;
    private static final short F_UNLCK = 2;
    private static final int SYNC_FILE_RANGE_WRITE = 2;
    private static final int SYNC_FILE_RANGE_WRITE_AND_WAIT = 7;
    private static final int MADV_HUGEPAGE = 14;
    private static final int HUGE_PAGE_BYTES = 2 * 1024 * 1024;
    private static final int EINTR = 4;
    private static final int EAGAIN = 11;
    private static final int EACCES = 13;

    private static final MethodHandle CALL = Linker.nativeLinker()
            .downcallHandle(
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.captureCallState("errno"),
                    Linker.Option.firstVariadicArg(2));

    private static final MemorySegment OPEN = findFunction("open");
    private static final MemorySegment CLOSE = findFunction("close");
    private static final MemorySegment PREAD = findFunction("pread");
    private static final MemorySegment PREADV2 = findFunction("preadv2");
    private static final MemorySegment PWRITE = findFunction("pwrite");
    private static final MemorySegment FCNTL = findFunction("fcntl");
    private static final MemorySegment FTRUNCATE = findFunction("ftruncate");
    private static final MemorySegment FADVISE = findFunction("posix_fadvise");
    private static final MemorySegment SYNC_FILE_RANGE = findFunction("sync_file_range");
    private static final MemorySegment GETRUSAGE = findFunction("getrusage");
    private static final MemorySegment ALIGNED_ALLOC = findFunction("aligned_alloc");
    private static final MemorySegment MADVISE = findFunction("madvise");
    private static final MemorySegment STRERROR = findFunction("strerror");

    /** Receives {@code errno}. Calls of different threads may block at the same time. */
    private static final ThreadLocal<MemorySegment> ERROR_NUMBER =
            ThreadLocal.withInitial(() -> MemorySegment.ofBuffer(allocateStruct(Long.BYTES)));

    private final Path path;
    private final int descriptor;
    /** A second descriptor, which bypasses the page cache. It is negative if the file system refuses one, and null until its first use. */
    private @Nullable Integer directDescriptor;

    // Guarded by this.
    private final ByteBuffer lock = allocateStruct(32);
    private final ByteBuffer usage = allocateStruct(144);
    /** A struct iovec, followed by the byte that it points to. */
    private final ByteBuffer probe = allocateStruct(2 * Long.BYTES + 1);

    /** Opens an existing file for reading and writing. */
    public NativeFile(Path path) throws IOException {
        this.path = path;
        descriptor = checkResult("open", openDescriptor(path.toString(), O_RDWR_CLOEXEC));
    }

    private int openDescriptor(String fileName, int flags) {
        byte[] name = fileName.getBytes(Charset.forName(System.getProperty("sun.jnu.encoding", UTF_8.name())));
        ByteBuffer string = ByteBuffer.allocateDirect(name.length + 1).put(0, name);
        try {
            return callFunction(OPEN, getAddress(string), flags, 0, 0);
        } finally {
            Reference.reachabilityFence(string);
        }
    }

    /** Unlike the JDK's lookup, {@code dlsym} returns a preloaded replacement of the function, as SQLite's own calls use. */
    private static MemorySegment findFunction(String name) {
        MemorySegment dlsym = Linker.nativeLinker().defaultLookup().findOrThrow("dlsym");
        try (Arena arena = Arena.ofConfined()) {
            return MemorySegment.ofAddress((long) CALL.invokeExact(
                    dlsym,
                    arena.allocate(JAVA_LONG),
                    0L,
                    arena.allocateFrom(name).address(),
                    0L,
                    0L,
                    0L));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot find the C function " + name, e);
        }
    }

    /**
     * Returns memory that is never freed, and that the kernel backs with one huge page if it can. Direct I/O then pins one page and passes one
     * segment to the device, in place of one for each 4 KiB.
     */
    static @Nullable ByteBuffer tryAllocateHugePage() {
        long address = invokeFunction(ALIGNED_ALLOC, HUGE_PAGE_BYTES, HUGE_PAGE_BYTES, 0, 0);
        if (address == 0) {
            return null;
        }
        invokeFunction(MADVISE, address, HUGE_PAGE_BYTES, MADV_HUGEPAGE, 0);
        return MemorySegment.ofAddress(address).reinterpret(HUGE_PAGE_BYTES).asByteBuffer();
    }

    private static ByteBuffer allocateStruct(int byteCount) {
        return ByteBuffer.allocateDirect(byteCount).order(ByteOrder.nativeOrder());
    }

    private static long getAddress(ByteBuffer buffer) {
        return MemorySegment.ofBuffer(buffer).address();
    }

    /** Returns the result of a function that returns an {@code int} or a small size, or the negated {@code errno}. */
    private int callFunction(MemorySegment function, long first, long second, long third, long fourth) {
        while (true) {
            int result = (int) invokeFunction(function, first, second, third, fourth);
            int errorNumber = result < 0 ? getErrorNumber() : 0;
            if (errorNumber != EINTR) {
                return result < 0 ? -errorNumber : result;
            }
        }
    }

    private static int getErrorNumber() {
        return ERROR_NUMBER.get().asByteBuffer().order(ByteOrder.nativeOrder()).getInt(0);
    }

    private static long invokeFunction(MemorySegment function, long first, long second, long third, long fourth) {
        return invokeFunction(function, first, second, third, fourth, 0);
    }

    private static long invokeFunction(
            MemorySegment function, long first, long second, long third, long fourth, long fifth) {
        try {
            return (long) CALL.invokeExact(function, ERROR_NUMBER.get(), first, second, third, fourth, fifth);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the C library", e);
        }
    }

    private int checkResult(String action, int result) throws IOException {
        if (result < 0) {
            MemorySegment message = MemorySegment.ofAddress(invokeFunction(STRERROR, -result, 0, 0, 0));
            throw new IOException("cannot " + action + " " + path + ": "
                    + message.reinterpret(Integer.MAX_VALUE).getString(0));
        }
        return result;
    }

    Path getPath() {
        return path;
    }

    /** Reads up to {@code length} bytes to the start of {@code target}, a direct buffer at position 0. Returns 0 at the end. */
    int readBytes(long offset, ByteBuffer target, int length) throws IOException {
        int count = Math.min(length, target.capacity());
        try {
            return checkResult("read", callFunction(PREAD, descriptor, getAddress(target), count, offset));
        } finally {
            Reference.reachabilityFence(target);
        }
    }

    /** Writes the first {@code length} bytes of {@code source}, a direct buffer at position 0. */
    void writeBytes(long offset, ByteBuffer source, int length) throws IOException {
        long address = getAddress(source.slice(0, length));
        try {
            for (int index = 0; index < length; ) {
                index += checkResult(
                        "write", callFunction(PWRITE, descriptor, address + index, length - index, offset + index));
            }
        } finally {
            Reference.reachabilityFence(source);
        }
    }

    /** The path in /proc leads to the open file, even if another has taken its name. */
    private synchronized int getDirectDescriptor() {
        if (directDescriptor == null) {
            directDescriptor = openDescriptor("/proc/self/fd/" + descriptor, O_RDWR_CLOEXEC | O_DIRECT);
        }
        return directDescriptor;
    }

    /** As {@link #readBytes}, past the page cache, for a range that is aligned to blocks. Returns a negative number on any failure. */
    int tryReadDirect(long offset, ByteBuffer target, int length) {
        return callDirect(PREAD, offset, target, length);
    }

    /** As {@link #writeBytes}, past the page cache, for a range that is aligned to blocks. Returns whether all of it was written. */
    boolean tryWriteDirect(long offset, ByteBuffer source, int length) {
        return callDirect(PWRITE, offset, source, length) == length;
    }

    private int callDirect(MemorySegment function, long offset, ByteBuffer buffer, int length) {
        int direct = getDirectDescriptor();
        try {
            return direct < 0
                    ? direct
                    : callFunction(function, direct, getAddress(buffer.slice(0, length)), length, offset);
        } finally {
            Reference.reachabilityFence(buffer);
        }
    }

    /** Returns false only if the byte at {@code offset} is known not to be in the page cache. The kernel may then start to read its block. */
    synchronized boolean isCached(long offset) {
        if (PREADV2.address() == 0) {
            return true;
        }
        long address = getAddress(probe);
        probe.putLong(0, address + 2 * Long.BYTES).putLong(Long.BYTES, 1);
        return invokeFunction(PREADV2, descriptor, address, 1, offset, RWF_NOWAIT) >= 0 || getErrorNumber() != EAGAIN;
    }

    void truncateFile(long length) throws IOException {
        checkResult("truncate", callFunction(FTRUNCATE, descriptor, length, 0, 0));
    }

    /** Sends the range's dirty pages to the disk. That makes nothing durable. */
    public void startWriteback(long offset, long length) throws IOException {
        checkResult("write", callFunction(SYNC_FILE_RANGE, descriptor, offset, length, SYNC_FILE_RANGE_WRITE));
    }

    /** As {@link #startWriteback}, and waits for the disk. */
    public void awaitWriteback(long offset, long length) throws IOException {
        checkResult("write", callFunction(SYNC_FILE_RANGE, descriptor, offset, length, SYNC_FILE_RANGE_WRITE_AND_WAIT));
    }

    /** A {@code length} of 0 extends to the end of the file. Advice affects only speed, so a failure is ignored. */
    public void adviseRange(long offset, long length, Advice advice) {
        invokeFunction(FADVISE, descriptor, offset, length, advice.code);
    }

    /** Like {@link #adviseRange}, for all reads through another descriptor of this process. */
    public void adviseDescriptor(int otherDescriptor, Advice advice) {
        invokeFunction(FADVISE, otherDescriptor, 0, 0, advice.code);
    }

    /** Returns the bytes that all threads of this process have read from block devices. */
    public synchronized long countProcessReadBytes() {
        // RUSAGE_SELF is 0. In struct rusage, ru_inblock follows two timevals and seven longs, and counts sectors.
        invokeFunction(GETRUSAGE, 0, getAddress(usage), 0, 0);
        return 512 * usage.getLong(88);
    }

    /** The lock belongs to this descriptor, so it also conflicts with the POSIX locks of this process. */
    synchronized boolean tryLockByte(int offset) throws IOException {
        int result = controlLock(F_OFD_SETLK, F_WRLCK, offset);
        return result != -EAGAIN && result != -EACCES && checkResult("lock", result) == 0;
    }

    synchronized void unlockByte(int offset) throws IOException {
        checkResult("unlock", controlLock(F_OFD_SETLK, F_UNLCK, offset));
    }

    /** Returns whether another process holds a lock on the byte, or with {@code includesOwnProcess} any other descriptor. */
    synchronized boolean isByteLocked(int offset, boolean includesOwnProcess) throws IOException {
        checkResult("test a lock of", controlLock(includesOwnProcess ? F_OFD_GETLK : F_GETLK, F_WRLCK, offset));
        return lock.getShort(0) != F_UNLCK;
    }

    private synchronized int controlLock(int command, short type, int offset) {
        // struct flock has the type, SEEK_SET, the start, the length and a process id.
        lock.putShort(0, type).putLong(8, offset).putLong(16, 1).putInt(24, 0);
        return callFunction(FCNTL, descriptor, command, getAddress(lock), 0);
    }

    /** Releases all POSIX locks that the process has on the file. No other call may follow. */
    @Override
    public synchronized void close() {
        if (directDescriptor != null && directDescriptor >= 0) {
            invokeFunction(CLOSE, directDescriptor, 0, 0, 0);
        }
        invokeFunction(CLOSE, descriptor, 0, 0, 0);
    }
}
