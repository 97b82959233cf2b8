package dev.slicerelay.office.apply.sqlite.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.testkit.Polling;
import java.lang.ref.WeakReference;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LockedDescriptorsTest {
    private record Deployment(WeakReference<ClassLoader> loader, WeakReference<Object> file) {}

    /** The cleaner of an unreachable file would close its descriptor, and so release the locks of the process. */
    @Test
    void descriptorOutlivesItsClassLoader(@TempDir Path directory) throws Exception {
        Deployment deployment = openInNewLoader(Files.createFile(directory.resolve("office.db")));

        Polling.waitUntil("the class loader is collected", Duration.ofMinutes(2), () -> {
            System.gc();
            return deployment.loader().refersTo(null);
        });

        assertThat(deployment.file().get()).isNotNull();
    }

    private static Deployment openInNewLoader(Path path) throws Exception {
        URL[] classPath = {
            LockedDescriptors.class.getProtectionDomain().getCodeSource().getLocation()
        };
        try (URLClassLoader loader = new URLClassLoader(classPath, ClassLoader.getPlatformClassLoader())) {
            Class<?> identityClass = loader.loadClass(FileIdentity.class.getName());
            Method readIdentity = identityClass.getDeclaredMethod("readIdentity", Path.class);
            Method openFile = loader.loadClass(LockedDescriptors.class.getName())
                    .getDeclaredMethod("openFile", identityClass, String.class);
            readIdentity.setAccessible(true);
            openFile.setAccessible(true);
            return new Deployment(
                    new WeakReference<>(loader),
                    new WeakReference<>(openFile.invoke(null, readIdentity.invoke(null, path), "r")));
        }
    }
}
