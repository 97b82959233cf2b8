package dev.slicerelay.finvale;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking tasks on a bounded number of threads. */
public final class Parallel {
    public static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

    /** A function that may throw. */
    @FunctionalInterface
    public interface Mapper<T, R> {
        R apply(T item) throws Exception;
    }

    /** A consumer that may throw. */
    @FunctionalInterface
    public interface Action<T> {
        void accept(T item) throws Exception;
    }

    private Parallel() {}

    /** Returns the results in the order of {@code items}. A failure cancels the remaining tasks. */
    public static <T, R> List<R> map(Collection<T> items, int threadCount, Mapper<T, R> mapper) throws Exception {
        ExecutorService executor = Executors.newFixedThreadPool(Math.max(1, threadCount));
        try {
            List<Future<R>> futures = items.stream()
                    .map(item -> executor.submit(() -> mapper.apply(item)))
                    .toList();
            List<R> results = new ArrayList<>();
            for (Future<R> future : futures) {
                results.add(future.get());
            }
            return results;
        } finally {
            executor.shutdownNow();
        }
    }

    public static <T> void forEach(Collection<T> items, int threadCount, Action<T> action) throws Exception {
        map(items, threadCount, item -> {
            action.accept(item);
            return item;
        });
    }
}
