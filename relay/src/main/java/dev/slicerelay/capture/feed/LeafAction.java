package dev.slicerelay.capture.feed;

/** What takes the stored rows of one leaf relation from one horizon to a later one. {@link DecisionTable} chooses it. */
sealed interface LeafAction {
    /** The relation has left the table. Its rows are deleted, and its records ignored. */
    record Discard() implements LeafAction {}

    /** The relation's rows are read from the source, because of {@code reason}. */
    record Copy(String reason) implements LeafAction {}

    /** The records explain every change. */
    record Decode(RecordLayouts layouts) implements LeafAction {}

    /** The relation has a new file. The records explain every change if it still has an earlier row; otherwise it is copied. */
    record DecodeIfMoved(RecordLayouts layouts) implements LeafAction {}
}
