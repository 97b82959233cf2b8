package dev.slicerelay.benchmark.measure;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Binary search with a predicate. */
final class SortedLists {
    private SortedLists() {}

    /** Returns the first match of {@code predicate}, which must also hold for every later element. */
    static <T> Optional<T> findFirst(List<T> elements, Predicate<T> predicate) {
        int index = findFirstIndex(elements, predicate);
        return index < elements.size() ? Optional.of(elements.get(index)) : Optional.empty();
    }

    /** As {@link #findFirst}, but returns the index, which is the size of {@code elements} if none matches. */
    static <T> int findFirstIndex(List<T> elements, Predicate<T> predicate) {
        int low = 0;
        int high = elements.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (predicate.test(elements.get(middle))) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
