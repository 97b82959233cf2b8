package dev.slicerelay.rules;

/** A predicate that is malformed, or whose result cannot be guaranteed to equal PostgreSQL's. */
final class PredicateException extends RuntimeException {
    PredicateException(String message) {
        super(message);
    }
}
