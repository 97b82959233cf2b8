package dev.slicerelay.protocol;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.Message.Ack;
import dev.slicerelay.protocol.Message.ExceptionPage;
import dev.slicerelay.protocol.Message.RetryParked;
import dev.slicerelay.protocol.Message.Status;
import java.util.List;

/** The formats of the messages about an office's state and its exceptions. */
final class ReportFormats {
    static final List<MessageFormat<?>> FORMATS = List.of(
            new MessageFormat<>(
                    11,
                    Ack.class,
                    (m, output) -> output.writeRecord(m.report(), ReportFormats::writeReport)
                            .writeTagged(
                                    1,
                                    m.apply(),
                                    (apply, field) -> field.writeFields(
                                            apply.applyMillis(), apply.queuedMillis(), apply.slowPath())),
                    input -> new Ack(
                            input.readRecord(ReportFormats::readReport),
                            input.readTagged(
                                            1,
                                            field -> new ApplyReport(
                                                    field.readLong(), field.readLong(), field.readString()))
                                    .orElse(null))),
            new MessageFormat<>(
                    12,
                    Status.class,
                    (m, output) -> output.writeRecord(m.report(), ReportFormats::writeReport),
                    input -> new Status(input.readRecord(ReportFormats::readReport))),
            new MessageFormat<>(
                    13,
                    ExceptionPage.class,
                    (m, output) -> output.writeFields(m.first(), m.last())
                            .writeRecords(m.entries(), ReportFormats::writeEntry),
                    input -> new ExceptionPage(
                            input.readBoolean(), input.readBoolean(), input.readRecords(ReportFormats::readEntry))),
            new MessageFormat<>(14, RetryParked.class, (_, _) -> {}, _ -> new RetryParked()));

    private ReportFormats() {}

    static void writeReport(OfficeReport report, FieldWriter output) {
        output.writeFields(
                        report.position(),
                        report.rowCount(),
                        report.parkedCount(),
                        report.heldCount(),
                        report.retainedCount(),
                        report.stubTableIds(),
                        report.auditRequested(),
                        report.error())
                .writeRecords(report.warnings(), ReportFormats::writeWarning)
                .writeTagged(1, report.pendingWriteCount() == 0 ? null : report.pendingWriteCount());
    }

    static OfficeReport readReport(FieldReader input) {
        return new OfficeReport(
                input.readPosition(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readList(FieldReader::readLong),
                input.readBoolean(),
                input.readString(),
                input.readRecords(ReportFormats::readWarning),
                input.readTagged(1, FieldReader::readLong).orElse(0L));
    }

    private static void writeWarning(Warning warning, FieldWriter output) {
        if (output.getVersion() == Version4Adapter.VERSION) {
            Version4Adapter.writeWarning(warning, output);
        } else {
            output.writeFields(warning.kind().name(), warning.text());
        }
    }

    private static Warning readWarning(FieldReader input) {
        return input.getVersion() == Version4Adapter.VERSION
                ? Version4Adapter.readWarning(input)
                : new Warning(Warning.Kind.fromName(input.readString()), input.readString());
    }

    private static void writeEntry(ExceptionEntry entry, FieldWriter output) {
        output.writeFields(entry.table(), entry.key())
                .writeEnum(EnumCodes.EXCEPTION_STATE, entry.state())
                .writeFields(entry.reason(), entry.blocker())
                .writeEnum(EnumCodes.EXCEPTION_EFFECT, entry.effect());
    }

    private static ExceptionEntry readEntry(FieldReader input) {
        return new ExceptionEntry(
                input.readString(),
                input.readList(FieldReader::readString),
                input.readEnum(EnumCodes.EXCEPTION_STATE),
                input.readString(),
                input.readString(),
                input.readEnum(EnumCodes.EXCEPTION_EFFECT));
    }
}
