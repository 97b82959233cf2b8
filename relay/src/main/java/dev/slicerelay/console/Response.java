package dev.slicerelay.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.admin.Json;

/** An HTTP response. */
record Response(int status, String contentType, byte[] body) {
    static Response ofText(int status, String text) {
        return new Response(status, "text/plain; charset=utf-8", (text + "\n").getBytes(UTF_8));
    }

    static Response ofJson(Object value) {
        return new Response(200, "application/json", Json.formatValue(value).getBytes(UTF_8));
    }
}
