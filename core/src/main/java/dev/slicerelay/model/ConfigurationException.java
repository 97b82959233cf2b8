package dev.slicerelay.model;

/** Wrong usage or configuration. The message names the cause and the fix, and is shown without a stack trace. */
public class ConfigurationException extends RuntimeException {
    public ConfigurationException(String message) {
        super(message);
    }

    public ConfigurationException(String message, Throwable cause) {
        super(message, cause);
    }
}
