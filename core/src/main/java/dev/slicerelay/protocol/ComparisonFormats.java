package dev.slicerelay.protocol;

import dev.slicerelay.protocol.Message.ComparisonPage;
import dev.slicerelay.protocol.Message.ComparisonRequest;
import dev.slicerelay.protocol.Message.EndComparison;
import java.util.Arrays;
import java.util.List;

/** The formats of the messages that make up comparisons. */
final class ComparisonFormats {
    static final List<MessageFormat<?>> FORMATS = List.of(
            new MessageFormat<>(
                    16, ComparisonRequest.class, ComparisonFormats::writeRequest, ComparisonFormats::readRequest),
            new MessageFormat<>(
                    17,
                    ComparisonPage.class,
                    (m, output) -> output.writeFields(m.comparisonId(), m.data(), m.last()),
                    input -> new ComparisonPage(input.readLong(), input.readBytes(), input.readBoolean())),
            new MessageFormat<>(
                    18,
                    EndComparison.class,
                    (m, output) -> output.writeFields(m.comparisonId()),
                    input -> new EndComparison(input.readLong())));

    private ComparisonFormats() {}

    private static void writeRequest(ComparisonRequest request, FieldWriter output) {
        output.writeFields(request.comparisonId())
                .writeRecords(request.query().scopes(), ComparisonFormats::writeScope)
                .writeFields(request.query().expectsDifferences())
                .writeTagged(1, request.query().epochEnds());
    }

    private static ComparisonRequest readRequest(FieldReader input) {
        return new ComparisonRequest(
                input.readLong(),
                new ComparisonQuery(
                        input.readRecords(ComparisonFormats::readScope),
                        input.readBoolean(),
                        input.readTagged(1, field -> field.readList(FieldReader::readPosition))
                                .orElse(null)));
    }

    private static void writeScope(ComparisonQuery.Scope scope, FieldWriter output) {
        output.writeFields(
                scope.table(),
                scope.depth(),
                Arrays.stream(scope.buckets()).boxed().toList(),
                scope.splitBits() + 1);
    }

    private static ComparisonQuery.Scope readScope(FieldReader input) {
        return new ComparisonQuery.Scope(
                input.readInt(),
                input.getInput().readInt(ComparisonQuery.MAX_DEPTH),
                input.readList(FieldReader::readInt).stream()
                        .mapToInt(Integer::intValue)
                        .toArray(),
                input.getInput().readInt(ComparisonQuery.MAX_DEPTH) - 1);
    }
}
