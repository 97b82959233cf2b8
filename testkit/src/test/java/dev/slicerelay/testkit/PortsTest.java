package dev.slicerelay.testkit;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class PortsTest {
    @Test
    void allocatedPortIsFreeWhileProcessesStart() throws Exception {
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<Integer> processes = executor.submit(() -> {
                int exitStatus = 0;
                for (int index = 0; index < 100; index++) {
                    exitStatus |= new ProcessBuilder("true").start().waitFor();
                }
                return exitStatus;
            });
            while (!processes.isDone()) {
                int port = Ports.allocatePort();
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
                Ports.releasePort(port);
            }
            processes.get();
        }
    }
}
