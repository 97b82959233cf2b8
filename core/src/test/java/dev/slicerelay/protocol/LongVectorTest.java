package dev.slicerelay.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongVectorTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 511, 512, 519, 4096})
    void decodesEveryWidthWithAndWithoutPlanes(int count) {
        Random random = new Random(count);
        for (int bitCount = 0; bitCount <= Long.SIZE; bitCount++) {
            long mask = bitCount == 0 ? 0 : -1L >>> (Long.SIZE - bitCount);
            for (int distinctCount : new int[] {5, 5000}) {
                long base = random.nextLong();
                long[] distinctValues = random.longs(distinctCount)
                        .map(value -> base + (value & mask))
                        .toArray();
                long[] expected = random.ints(count, 0, distinctCount)
                        .mapToLong(index -> distinctValues[index])
                        .toArray();
                ByteWriter output = new ByteWriter();
                List<byte[]> finishedParts = new ArrayList<>();
                LongVector.writeValues(
                        expected, count, output, end -> finishedParts.add(Arrays.copyOf(output.getArray(), end)));

                byte[] data = output.toByteArray();
                ByteReader input = new ByteReader(data);
                long[] actual = random.longs(count).toArray();
                LongVector.readValues(input, data, actual, count);

                assertThat(actual).isEqualTo(expected);
                assertThat(finishedParts).allMatch(part -> Arrays.equals(part, 0, part.length, data, 0, part.length));
                assertThat(input.hasRemaining()).isFalse();
            }
        }
    }
}
