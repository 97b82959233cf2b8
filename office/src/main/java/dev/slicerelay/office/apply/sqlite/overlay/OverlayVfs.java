package dev.slicerelay.office.apply.sqlite.overlay;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.core.CoreStatement;

/**
 * A VFS (https://sqlite.org/vfs.html) whose databases are {@link OverlayFile}s. Journals and temporary files are unlinked files of
 * SQLite's own VFS. It needs Linux on x86-64, where every method can be called as one that takes five words. Thread-safe.
 *
 * <p>The driver does not export {@code sqlite3_vfs_register}, so this class links the VFS into SQLite's list as that function does. It
 * finds the list through the first field of a statement and that of its connection. Those are no public interface, so it reads them
 * in a way that cannot crash, and fails unless they lead to the VFS named "unix".
 */
@SuppressWarnings("restricted")
final class OverlayVfs {
    private static final int OK = SQLiteErrorCode.SQLITE_OK.code;
    private static final int OPEN_MAIN_DB = 0x100;
    /** SQLITE_OPEN_READWRITE, CREATE, DELETEONCLOSE, EXCLUSIVE and TEMP_JOURNAL. */
    private static final int TEMPORARY_JOURNAL_FLAGS = 0x2 | 0x4 | 0x8 | 0x10 | 0x1000;

    // Offsets in version 2 of sqlite3_vfs
    private static final int NEXT_OFFSET = 16;
    private static final int NAME_OFFSET = 24;
    private static final int OPEN_OFFSET = 40;
    private static final int VFS_BYTES = 144;

    private static final FunctionDescriptor SIGNATURE =
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle CALL = Linker.nativeLinker().downcallHandle(SIGNATURE);
    private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final Map<Long, OverlayFile> FILES = new ConcurrentHashMap<>();

    // Guarded by the class.
    private static @Nullable OverlayVfs instance;
    private static long lastFileId;

    private final long unixVfs;
    // SQLite's list references these for the life of the process.
    private final MemorySegment vfs = Arena.global().allocate(VFS_BYTES, Long.BYTES);
    private final MemorySegment ioMethods = Arena.global().allocate(13 * Long.BYTES, Long.BYTES);
    private final String name = "slicerelay" + vfs.address();

    /** Exists only while a file does, because an upcall stub keeps its class loader reachable. Guarded by the class. */
    private @Nullable Arena stubs;

    private interface Method {
        @SuppressWarnings("UnusedMethod") // A method handle calls it.
        int invoke(long first, long second, long third, long fourth, long fifth);
    }

    private interface FileAction {
        int run(OverlayFile file) throws IOException;
    }

    private OverlayVfs(long unixVfs) {
        this.unixVfs = unixVfs;
        MemorySegment.copy(MEMORY, unixVfs, vfs, 0, VFS_BYTES);
        vfs.set(JAVA_INT, 0, 2);
        vfs.set(JAVA_LONG, NAME_OFFSET, Arena.global().allocateFrom(name).address());
        ioMethods.set(JAVA_INT, 0, 1);
        // Another thread may be searching the list.
        VarHandle.releaseFence();
        MEMORY.set(JAVA_LONG, unixVfs + NEXT_OFFSET, vfs.address());
    }

    /** Makes {@code file} accessible under {@link #formatUri} of the result, until {@link #removeFile}. */
    static synchronized long addFile(OverlayFile file) throws IOException, SQLException {
        if (instance == null) {
            instance = new OverlayVfs(findUnixVfs());
        }
        if (instance.stubs == null) {
            instance.createStubs();
        }
        FILES.put(++lastFileId, file);
        return lastFileId;
    }

    static synchronized String formatUri(long fileId) {
        return "file:" + fileId + "?vfs=" + requireNonNull(instance).name;
    }

    /** No connection may have the file open or attached. */
    static synchronized void removeFile(long fileId) {
        FILES.remove(fileId);
        OverlayVfs registered = requireNonNull(instance);
        if (FILES.isEmpty() && registered.stubs != null) {
            registered.stubs.close();
            registered.stubs = null;
        }
    }

    private static long findUnixVfs() throws IOException, SQLException {
        try (SqlSession session = SqliteSessions.openSession(":memory:");
                RandomAccessFile memory = new RandomAccessFile("/proc/self/mem", "r")) {
            long statement =
                    ((CoreStatement) session.prepareStatement("SELECT 1")).pointer.safeRunLong((_, pointer) -> pointer);
            long address = readPointer(memory, readPointer(memory, statement));
            byte[] expectedName = "unix\0".getBytes(US_ASCII);
            byte[] name = readBytes(memory, readPointer(memory, address + NAME_OFFSET), expectedName.length);
            int version = (int) readPointer(memory, address);
            if (!Arrays.equals(name, expectedName) || version < 2 || version > 255) {
                throw new IOException("a connection does not start with the VFS named unix");
            }
            return address;
        } catch (IOException e) {
            throw new IOException("cannot add a VFS to this build of SQLite: " + e.getMessage(), e);
        }
    }

    private static long readPointer(RandomAccessFile memory, long address) throws IOException {
        return ByteBuffer.wrap(readBytes(memory, address, Long.BYTES))
                .order(ByteOrder.nativeOrder())
                .getLong();
    }

    private static byte[] readBytes(RandomAccessFile memory, long address, int byteCount) throws IOException {
        byte[] bytes = new byte[byteCount];
        memory.seek(address);
        memory.readFully(bytes);
        return bytes;
    }

    private void createStubs() {
        Arena arena = Arena.ofShared();
        stubs = arena;
        long returnZero = createStub(arena, (_, _, _, _, _) -> 0);
        setPointers(
                vfs,
                OPEN_OFFSET,
                createStub(
                        arena, (_, path, file, flags, resultFlags) -> openFile(path, file, (int) flags, resultFlags)),
                returnZero, // xDelete
                createStub(arena, (_, _, _, isAccessible, _) -> storeInt(isAccessible, 0)),
                createStub(arena, (_, path, _, fullPath, _) -> copyPath(path, fullPath)));
        setPointers(
                ioMethods,
                Long.BYTES,
                returnZero, // xClose
                createStub(arena, (file, target, length, offset, _) -> readFile(file, target, (int) length, offset)),
                createStub(arena, (file, source, length, offset, _) -> writeFile(file, source, (int) length, offset)),
                createStub(arena, (file, length, _, _, _) -> truncateFile(file, length)),
                returnZero, // xSync
                createStub(arena, (file, length, _, _, _) -> readLength(file, length)),
                returnZero, // xLock
                returnZero, // xUnlock
                createStub(arena, (_, isReserved, _, _, _) -> storeInt(isReserved, 0)),
                createStub(arena, (_, _, _, _, _) -> SQLiteErrorCode.SQLITE_NOTFOUND.code), // xFileControl
                returnZero, // xSectorSize
                returnZero); // xDeviceCharacteristics
    }

    private static void setPointers(MemorySegment struct, int offset, long... pointers) {
        MemorySegment.copy(pointers, 0, struct, JAVA_LONG, offset, pointers.length);
    }

    private static long createStub(Arena arena, Method method) {
        try {
            MethodHandle target = MethodHandles.lookup()
                    .findVirtual(Method.class, "invoke", SIGNATURE.toMethodType())
                    .bindTo(method);
            return Linker.nativeLinker().upcallStub(target, SIGNATURE, arena).address();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot link a method of the VFS", e);
        }
    }

    private static int storeInt(long address, int value) {
        MEMORY.set(JAVA_INT, address, value);
        return OK;
    }

    /** A path is the number of a file, so it fits. */
    private static int copyPath(long path, long fullPath) {
        byte character;
        long index = 0;
        do {
            character = MEMORY.get(JAVA_BYTE, path + index);
            MEMORY.set(JAVA_BYTE, fullPath + index++, character);
        } while (character != 0);
        return OK;
    }

    /** The {@code sqlite3_file} of a database consists of its methods and the file's id. */
    private int openFile(long path, long file, int flags, long resultFlags) {
        try {
            if (path == 0 || (flags & OPEN_MAIN_DB) == 0) {
                MemorySegment open = MemorySegment.ofAddress(MEMORY.get(JAVA_LONG, unixVfs + OPEN_OFFSET));
                long unixFlags = path == 0 ? flags : TEMPORARY_JOURNAL_FLAGS;
                return (int) CALL.invokeExact(open, unixVfs, 0L, file, unixFlags, resultFlags);
            }
            MEMORY.set(JAVA_LONG, file + Long.BYTES, Long.parseLong(MEMORY.getString(path)));
            MEMORY.set(JAVA_LONG, file, ioMethods.address());
            return resultFlags == 0 ? OK : storeInt(resultFlags, flags);
        } catch (Throwable _) {
            MEMORY.set(JAVA_LONG, file, 0);
            return SQLiteErrorCode.SQLITE_CANTOPEN.code;
        }
    }

    private static int readFile(long handle, long target, int length, long offset) {
        return accessFile(
                handle,
                file -> file.readBytes(offset, MEMORY.asSlice(target, length))
                        ? OK
                        : SQLiteErrorCode.SQLITE_IOERR_SHORT_READ.code);
    }

    private static int writeFile(long handle, long source, int length, long offset) {
        return accessFile(handle, file -> {
            file.writePage(offset, MEMORY.asSlice(source, length));
            return OK;
        });
    }

    private static int truncateFile(long handle, long length) {
        return accessFile(handle, file -> {
            file.setLength(length);
            return OK;
        });
    }

    private static int readLength(long handle, long target) {
        return accessFile(handle, file -> {
            MEMORY.set(JAVA_LONG, target, file.getLength());
            return OK;
        });
    }

    /** An exception that left an upcall would end the process. */
    private static int accessFile(long handle, FileAction action) {
        OverlayFile file = null;
        try {
            file = requireNonNull(FILES.get(MEMORY.get(JAVA_LONG, handle + Long.BYTES)));
            return action.run(file);
        } catch (Throwable e) {
            if (file != null) {
                file.recordFailure(e);
            }
            return SQLiteErrorCode.SQLITE_IOERR.code;
        }
    }
}
