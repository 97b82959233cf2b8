package dev.slicerelay.rules.syntax;

/** A predicate that is malformed, or whose result cannot be guaranteed to equal PostgreSQL's. */
public final class PredicateException extends RuntimeException {
    public PredicateException(String message) {
        super(message);
    }
}
