package dev.slicerelay.office.apply.merge;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.sqlite.SQLiteConnection;
import org.sqlite.core.NativeDB;

/**
 * Reports each sync that SQLite makes of a file opened while this object is open. The driver exposes no VFS interface, so it
 * replaces {@code xOpen} in the default {@code sqlite3_vfs}, and {@code xSync} in each file's {@code sqlite3_io_methods}.
 */
@SuppressWarnings("restricted")
final class SqliteSyncInterceptor implements AutoCloseable {
    private static final int VFS_OPEN_OFFSET = 40;
    private static final int METHODS_SYNC_OFFSET = 40;
    private static final int METHODS_BYTES = 152;
    private static final FunctionDescriptor OPEN =
            FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, JAVA_INT, ADDRESS);
    private static final FunctionDescriptor SYNC = FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT);
    private static final MethodHandle CALL_OPEN = Linker.nativeLinker().downcallHandle(OPEN);
    private static final MethodHandle CALL_SYNC = Linker.nativeLinker().downcallHandle(SYNC);

    private final Consumer<Path> listener;
    private final Map<Long, OpenFile> files = new ConcurrentHashMap<>();
    private final MemorySegment vfs;
    private final MemorySegment originalOpen;
    private final MemorySegment syncStub;

    private record OpenFile(Path path, MemorySegment originalSync) {}

    SqliteSyncInterceptor(Consumer<Path> listener) throws ReflectiveOperationException, SQLException {
        this.listener = listener;
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:")) {
            Field pointer = NativeDB.class.getDeclaredField("pointer");
            pointer.setAccessible(true);
            long address = pointer.getLong(((SQLiteConnection) connection).getDatabase());
            vfs = dereferencePointer(MemorySegment.ofAddress(address))
                    .reinterpret(VFS_OPEN_OFFSET + ADDRESS.byteSize());
        }
        syncStub = createStub("syncFile", SYNC);
        originalOpen = vfs.get(ADDRESS, VFS_OPEN_OFFSET);
        vfs.set(ADDRESS, VFS_OPEN_OFFSET, createStub("openFile", OPEN));
    }

    private MemorySegment createStub(String methodName, FunctionDescriptor descriptor)
            throws ReflectiveOperationException {
        MethodHandle method = MethodHandles.lookup().bind(this, methodName, descriptor.toMethodType());
        return Linker.nativeLinker().upcallStub(method, descriptor, Arena.global());
    }

    private static MemorySegment dereferencePointer(MemorySegment pointer) {
        return pointer.reinterpret(ADDRESS.byteSize()).get(ADDRESS, 0);
    }

    int openFile(MemorySegment owner, MemorySegment name, MemorySegment file, int flags, MemorySegment resultFlags)
            throws Throwable {
        int status = (int) CALL_OPEN.invokeExact(originalOpen, owner, name, file, flags, resultFlags);
        if (status == 0 && name.address() != 0) {
            MemorySegment methods = Arena.global().allocate(METHODS_BYTES, ADDRESS.byteSize());
            methods.copyFrom(dereferencePointer(file).reinterpret(METHODS_BYTES));
            Path path = Path.of(name.reinterpret(Integer.MAX_VALUE).getString(0));
            files.put(file.address(), new OpenFile(path, methods.get(ADDRESS, METHODS_SYNC_OFFSET)));
            methods.set(ADDRESS, METHODS_SYNC_OFFSET, syncStub);
            file.reinterpret(ADDRESS.byteSize()).set(ADDRESS, 0, methods);
        }
        return status;
    }

    int syncFile(MemorySegment file, int flags) throws Throwable {
        OpenFile openFile = requireNonNull(files.get(file.address()));
        int status = (int) CALL_SYNC.invokeExact(openFile.originalSync(), file, flags);
        listener.accept(openFile.path());
        return status;
    }

    @Override
    public void close() {
        vfs.set(ADDRESS, VFS_OPEN_OFFSET, originalOpen);
    }
}
