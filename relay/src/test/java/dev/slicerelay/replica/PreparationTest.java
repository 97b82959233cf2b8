package dev.slicerelay.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.capture.ChangeSink;
import dev.slicerelay.capture.FeedSource;
import dev.slicerelay.capture.JournalGapException;
import dev.slicerelay.capture.TableLoad;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.rules.Definition;
import java.lang.reflect.Proxy;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PreparationTest {
    @Test
    void copyFromAnAbandonedHistoryIsNotActivated() {
        Position copyPosition = new Position(1, 10, 100);
        Position restoredPosition = new Position(2, copyPosition.horizon(), 200);
        BitSet tables = BitSet.valueOf(new long[] {1});
        TableLoad load = createStub(TableLoad.class, Map.of("getPosition", copyPosition, "getCurrentTables", tables));
        Preparation preparation = new Preparation(
                createStub(FeedSource.class, Map.of("copyTables", load)),
                createStub(
                        ChangeSink.class,
                        Map.of("canPrepare", true, "needsPreparation", true, "prepareDefinition", tables)),
                () -> 0,
                Runnable::run,
                new Definition(1, new Schema(1, List.of(), List.of()), 0, true, List.of()),
                false);

        assertThatCode(() -> preparation.readLastChanges(copyPosition)).doesNotThrowAnyException();
        assertThatThrownBy(() -> preparation.readLastChanges(restoredPosition)).isInstanceOf(JournalGapException.class);
    }

    private static <T> T createStub(Class<T> type, Map<String, Object> resultsByMethod) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, _) -> requireNonNull(resultsByMethod.get(method.getName()), method::getName)));
    }
}
