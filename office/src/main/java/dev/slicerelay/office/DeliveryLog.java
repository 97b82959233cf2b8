package dev.slicerelay.office;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.ConfigurationException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Appends {@code HORIZON COMMIT_EPOCH_MICROS ROW_COUNT BYTE_COUNT BEGIN_EPOCH_MICROS RECEIVE_EPOCH_MICROS} to a file for each delivery. */
final class DeliveryLog implements AutoCloseable {
    private final OutputStream output;

    DeliveryLog(Path file) {
        try {
            output = new FileOutputStream(file.toFile(), true);
        } catch (IOException e) {
            throw new ConfigurationException("cannot open delivery log " + file + ": " + e, e);
        }
    }

    void appendDelivery(AppliedDelivery delivery) {
        String line = delivery.position().horizon() + " " + toEpochMicros(delivery.commitTime()) + " "
                + delivery.rowCount() + " " + delivery.byteCount() + " " + toEpochMicros(delivery.beginTime()) + " "
                + toEpochMicros(delivery.receiveTime()) + "\n";
        try {
            output.write(line.getBytes(UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot append to the delivery log", e);
        }
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    private static long toEpochMicros(Instant time) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, time);
    }
}
