package dev.slicerelay.cli;

import dev.slicerelay.admin.Json;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.SynchronousStandbys;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A short command that connects to the source and prints a result, as text or as JSON. */
abstract class SourceCommand implements Callable<Integer> {
    @Mixin
    private SourceOption sourceOption;

    @Option(names = "--json", description = "Print the result as JSON.")
    private boolean json;

    @Spec
    private CommandSpec spec;

    /** Returns the exit status. */
    abstract int runCommand(Source source) throws SQLException, IOException, InterruptedException;

    /** A command that needs no session overrides this with {@link Source#openReadOnly}. */
    Source openSource(String url) {
        return Source.open(url);
    }

    @Override
    public final Integer call() throws SQLException, IOException, InterruptedException {
        try (Source source = openSource(sourceOption.getUrl())) {
            int exitStatus = runCommand(source);
            if (getOutput().checkError()) {
                throw new IOException("cannot write the result to standard output");
            }
            return exitStatus;
        } catch (SQLException e) {
            if (e.getCause() instanceof SocketTimeoutException) {
                reportStandbyWait(e);
            }
            throw e;
        }
    }

    /** A commit that waits for a standby fails only as a {@code timeout}, which does not name the cause. */
    private void reportStandbyWait(SQLException timeout) {
        try (Source source = Source.openReadOnly(sourceOption.getUrl());
                Connection connection = source.getConnection()) {
            SynchronousStandbys.readWarnings(connection)
                    .forEach(warning -> getErrorOutput().println(warning.text()));
        } catch (SQLException e) {
            timeout.addSuppressed(e);
        }
    }

    final boolean isJson() {
        return json;
    }

    final PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }

    final PrintWriter getErrorOutput() {
        return spec.commandLine().getErr();
    }

    final Progress startProgress(String activity) {
        return new Progress(getErrorOutput(), activity);
    }

    /** Prints {@code value} if {@code --json} is set, and otherwise {@code text}. */
    final void printResult(Object value, String text) {
        getOutput().println(json ? Json.formatValue(value) : text.stripTrailing());
    }
}
