package dev.slicerelay.store.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.store.memory.PackedHeap;
import dev.slicerelay.store.memory.PagedMemory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChildListsTest {
    private static final int CHILD_COUNT = 400;

    @ParameterizedTest
    @ValueSource(ints = {1, 8, 150})
    void listsFollowRandomMoves(int valueCount) {
        Random random = new Random(valueCount);
        List<List<Integer>> expected =
                Stream.<List<Integer>>generate(ArrayList::new).limit(valueCount).toList();
        Map<Integer, Integer> valuesByChild = new HashMap<>();
        try (PagedMemory shared = new PagedMemory();
                PagedMemory memory = new PagedMemory(new PackedHeap(shared))) {
            ChildLists lists = new ChildLists(memory);
            for (int step = 0; step < 20_000; step++) {
                Integer child = random.nextInt(CHILD_COUNT);
                Integer value = valuesByChild.remove(child);
                if (value == null) {
                    value = random.nextInt(valueCount);
                    valuesByChild.put(child, value);
                    lists.addChild(value, child);
                    expected.get(value).addFirst(child);
                } else {
                    lists.removeChild(value, child);
                    expected.get(value).remove(/* element */ child);
                }
                List<Integer> actual = new ArrayList<>();
                lists.visitChildren(value, actual::add);
                assertThat(actual).isEqualTo(expected.get(value));
            }
        }
    }
}
