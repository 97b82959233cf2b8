package dev.slicerelay.rules;

import dev.slicerelay.model.ConfigurationException;

/** A rules file that is malformed or does not fit the source's catalog. */
final class RulesException extends ConfigurationException {
    RulesException(int line, String message) {
        super("rules file, line " + line + ": " + message);
    }

    RulesException(int line, String message, Throwable cause) {
        this(line, message);
        initCause(cause);
    }
}
