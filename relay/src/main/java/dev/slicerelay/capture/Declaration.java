package dev.slicerelay.capture;

/**
 * An operator's statement of an intent that the source cannot show. The latest one of each kind and subject is part of the {@link
 * DeliveryPolicy} from the next horizon on. It belongs to one history, so a restore takes it back.
 *
 * @param value a JSON object
 * @param id differs for each statement, also for one that repeats another
 */
public record Declaration(String kind, String subject, String value, String id) {
    /** The changes of the catalog since the previous catalog state are not a restore. Its subject is empty. */
    public static final String MIGRATION = "migration";
}
