package dev.slicerelay.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The enum or extension type of a column or of its array elements, after domains are resolved. It does not affect images.
 *
 * @param extension null for an enum
 * @param modifier as in SQL, such as {@code (3)}, or empty
 * @param labels an enum's labels, in their sort order
 */
public record UserType(
        String namespace,
        String name,
        @Nullable String extension,
        String modifier,
        boolean isArray,
        List<Label> labels) {
    /** An enum label, which keeps {@code id} through renames within one catalog. */
    public record Label(long id, String text) {}

    public UserType {
        labels = List.copyOf(labels);
    }

    public boolean isEnum() {
        return extension == null;
    }

    public List<String> getLabelTexts() {
        return labels.stream().map(Label::text).toList();
    }

    /** Returns what follows the type's name in the declaration of a column. */
    public String formatSuffix() {
        return modifier + (isArray ? "[]" : "");
    }
}
