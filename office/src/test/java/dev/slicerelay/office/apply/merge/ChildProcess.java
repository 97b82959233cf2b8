package dev.slicerelay.office.apply.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A process that a test talks to in lines. Closing it kills it. */
record ChildProcess(Process process) implements AutoCloseable {
    static ChildProcess startProcess(List<String> command) throws IOException {
        return new ChildProcess(new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start());
    }

    static List<String> createJavaCommand(Class<?> mainClass, String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName()));
        command.addAll(List.of(arguments));
        return command;
    }

    /** Returns the rest of the next line that starts with {@code =}, so that log lines are ignored. */
    String readReply() throws IOException {
        for (String line; (line = process.inputReader(UTF_8).readLine()) != null; ) {
            if (line.startsWith("=")) {
                return line.substring(1);
            }
        }
        return "exited";
    }

    boolean hasOutput() throws IOException {
        return process.inputReader(UTF_8).ready();
    }

    String requestReply(String line) throws IOException {
        process.outputWriter(UTF_8).append(line).append('\n').flush();
        return readReply();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
