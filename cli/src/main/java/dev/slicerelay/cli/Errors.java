package dev.slicerelay.cli;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Secrets;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;

/** Turns failures into a message on standard error and an exit status. */
final class Errors {
    private Errors() {}

    static int reportUsageError(CommandLine.ParameterException error, List<String> arguments) {
        CommandLine command = error.getCommandLine();
        Throwable cause = error.getCause() instanceof ConfigurationException invalid ? invalid : error;
        printError(command, String.valueOf(cause.getMessage()).replaceFirst("^Error: ", ""), arguments);
        CommandLine.UnmatchedArgumentException.printSuggestions(error, command.getErr());
        command.getErr()
                .println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for the options and examples.");
        return ExitCode.USAGE;
    }

    static int reportFailure(Exception error, CommandLine command, List<String> arguments) {
        LoggerFactory.getLogger(Errors.class).debug("The command failed", error);
        command.getOut().flush();
        printError(command, describeFailure(error), arguments);
        boolean misconfigured = error instanceof ConfigurationException
                || (error instanceof SQLException sql
                        && String.valueOf(sql.getSQLState()).matches("28...|3D000|42501|08004"));
        return misconfigured ? ExitCode.USAGE : ExitCode.SOFTWARE;
    }

    /** A message may quote a misplaced argument, which may contain a password or a token. */
    private static void printError(CommandLine command, String message, List<String> arguments) {
        String redacted = message;
        String previous = "";
        for (String argument : arguments) {
            String value = argument.replaceFirst("^--(?![\\w-]*password=)[\\w-]+=", "");
            redacted = redacted.replace(value, Secrets.redactValue(value));
            if (previous.matches("--[\\w-]*password")) {
                redacted = redacted.replace("'" + argument + "'", Secrets.PLACEHOLDER);
            }
            previous = argument;
        }
        command.getErr().println("slicerelay: " + redacted);
    }

    private static String describeFailure(Throwable error) {
        return switch (error) {
            case UncheckedIOException unchecked -> describeFailure(requireNonNull(unchecked.getCause()));
            case AccessDeniedException denied ->
                "no permission to access " + denied.getFile() + "; change its owner or use another path";
            case NoSuchFileException missing -> missing.getFile() + " does not exist";
            case FileAlreadyExistsException existing ->
                existing.getFile() + " exists and is not a directory; use another path";
            case SQLException sql -> sql.getMessage() + suggestFix(String.valueOf(sql.getSQLState()));
            default -> Objects.requireNonNullElse(error.getMessage(), error.toString());
        };
    }

    private static String suggestFix(String sqlState) {
        return switch (sqlState) {
            case "28P01", "08004" -> "\nGive the password in the URL, in PGPASSWORD or in ~/.pgpass.";
            case "28000" -> "\nCheck the user in the URL, and the server's pg_hba.conf.";
            case "3D000" -> "\nCheck the database name at the end of the URL.";
            case "42501" -> "\nConnect as the role that owns the replicated tables.";
            default -> "";
        };
    }
}
