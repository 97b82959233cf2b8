package dev.slicerelay.delivery;

import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.ComparisonQuery;

/** An office that answers comparison queries, on a connection to this relay or to an edge. One thread uses it. */
public interface ComparedOffice extends AutoCloseable {
    /**
     * Starts the comparison in the schema that the office has stored, and returns that schema.
     *
     * @param expected the probable result, in which an office without a stored schema is compared
     */
    Schema start(Schema expected);

    /** Blocks until the office has answered, and throws {@link IllegalStateException} if it does not. */
    byte[] requestAnswer(ComparisonQuery query);

    @Override
    void close();
}
