package dev.slicerelay.testkit.faults;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One way to disturb one target.
 *
 * @param targetName faults with the same target never overlap
 * @param endsProcess whether the target's process ends, which resets its memory
 * @param begin starts the fault, with a source of randomness
 * @param heal removes the cause, and leaves recovery to the product
 */
record InjectableFault(
        String kind, String targetName, boolean endsProcess, Consumer<RandomGenerator> begin, Runnable heal) {
    InjectableFault withHooks(Runnable beforeBegin, Runnable afterHeal) {
        Consumer<RandomGenerator> runHook = _ -> beforeBegin.run();
        return new InjectableFault(kind, targetName, endsProcess, runHook.andThen(begin), () -> {
            heal.run();
            afterHeal.run();
        });
    }
}
