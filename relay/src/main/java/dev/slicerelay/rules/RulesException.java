package dev.slicerelay.rules;

import dev.slicerelay.model.ConfigurationException;

/** A rules file that is malformed or does not fit the source's catalog. */
sealed class RulesException extends ConfigurationException permits RenumberedOfficesException {
    private final int line;

    RulesException(int line, String message) {
        super("rules file, line " + line + ": " + message);
        this.line = line;
    }

    RulesException(int line, String message, Throwable cause) {
        this(line, message);
        initCause(cause);
    }

    int getLine() {
        return line;
    }
}
