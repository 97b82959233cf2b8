package dev.slicerelay.rules.syntax;

import dev.slicerelay.model.ConfigurationException;

/** A rules file that is malformed or does not fit the source's catalog. */
public final class RulesException extends ConfigurationException {
    private final int line;
    private final String description;

    public RulesException(int line, String message) {
        super("rules file, line " + line + ": " + message);
        this.line = line;
        description = message;
    }

    public RulesException(int line, String message, Throwable cause) {
        this(line, message);
        initCause(cause);
    }

    public RulesException withSuffix(String suffix) {
        return new RulesException(line, description + suffix);
    }

    int getLine() {
        return line;
    }
}
