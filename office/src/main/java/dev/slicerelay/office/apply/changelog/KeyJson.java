package dev.slicerelay.office.apply.changelog;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Row;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import java.util.HexFormat;
import java.util.List;

/** Formats a key as a JSON array of the text of its values, in the form in which the office stores them. */
final class KeyJson {
    private KeyJson() {}

    static String formatKey(ValueCodec codec, List<Column> columns, Row key) {
        StringBuilder json = new StringBuilder("[");
        for (int index = 0; index < columns.size(); index++) {
            json.append(index == 0 ? "" : ",");
            switch (codec.encodeValue(columns.get(index), key, index)) {
                case null -> json.append("null");
                case Long number -> json.append('"').append(number.longValue()).append('"');
                case byte[] bytes -> appendString(json, "\\x" + HexFormat.of().formatHex(bytes));
                case Object value -> appendString(json, value.toString());
            }
        }
        return json.append(']').toString();
    }

    static void appendString(StringBuilder json, String text) {
        json.append('"');
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ' ') {
                json.append("\\u").append(HexFormat.of().toHexDigits(character));
            } else if (character == '"' || character == '\\') {
                json.append('\\').append(character);
            } else {
                json.append(character);
            }
        }
        json.append('"');
    }
}
