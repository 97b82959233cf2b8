package dev.slicerelay.cli;

import dev.slicerelay.admin.Json;
import java.io.PrintWriter;

/** Prints a JSON array one element at a time, so that its length is not limited by memory. */
final class JsonArrayWriter {
    private final PrintWriter output;
    private boolean empty = true;

    JsonArrayWriter(PrintWriter output) {
        this.output = output;
    }

    void writeElement(Object element) {
        output.print((empty ? "[\n" : ",\n") + Json.formatValue(element));
        empty = false;
    }

    /** Completes the array. After a failure it stays incomplete, so that no parser accepts a partial result. */
    void writeEnd() {
        output.println(empty ? "[]" : "\n]");
    }
}
