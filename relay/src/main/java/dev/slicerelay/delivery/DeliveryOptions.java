package dev.slicerelay.delivery;

import java.time.Duration;

/**
 * The timing and size limits of sessions.
 *
 * @param deliveryInterval the least time between two deliveries to an office, which bounds its commit rate. {@link
 *     DeliveryPacer} shortens it if there are few offices.
 * @param positionInterval how often an office that no change concerns commits its position, so that any relay can continue
 *     from its recent batches
 * @param silenceTimeout how long an office may send nothing
 * @param auditInterval the least time between two routine audits of an office
 * @param progressDelay after this long a transfer reports its progress even if its link is not slow
 * @param inlineEntryCount the largest delivery that is planned on the link's own thread
 * @param chunkBytes the uncompressed size at which a chunk ends
 * @param turnBytes what a transfer may encode before the next office has its turn
 * @param turnCount how many steps of large transfers on fast links are encoded at once; see {@link TransferScheduler}
 * @param largeRowBytes the total size of the rows above {@code chunkBytes} that all transfers may have in memory
 * @param maxDeliveryRate the deliveries a second to all offices from which {@link DeliveryRate} lengthens the interval
 */
public record DeliveryOptions(
        Duration deliveryInterval,
        Duration positionInterval,
        Duration silenceTimeout,
        Duration auditInterval,
        Duration progressDelay,
        int inlineEntryCount,
        int chunkBytes,
        int turnBytes,
        int turnCount,
        long largeRowBytes,
        int maxDeliveryRate) {
    public static final DeliveryOptions DEFAULT = new DeliveryOptions(
            Duration.ofMillis(160),
            Duration.ofSeconds(5),
            Duration.ofSeconds(20),
            Duration.ofSeconds(30),
            Duration.ofMinutes(10),
            4096,
            256 << 10,
            128 << 10,
            Math.max(8, Runtime.getRuntime().availableProcessors() * 3 / 2),
            Runtime.getRuntime().maxMemory() / 16,
            6_000 * Runtime.getRuntime().availableProcessors());
}
