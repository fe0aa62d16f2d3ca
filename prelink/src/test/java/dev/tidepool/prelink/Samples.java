package dev.tidepool.prelink;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Each shape of lambda and record, and what it computes. */
@SuppressWarnings("UnnecessaryLambda")
public final class Samples implements Supplier<List<Object>> {
    private record Wide(boolean z, byte b, char c, short s, int i, long j, float f, double d, String text) {}

    private record Empty() {}

    private interface Named {
        String name();

        default Supplier<String> twice() {
            return () -> name() + name();
        }
    }

    private long total;

    @Override
    public List<Object> get() {
        return List.of(lambdas(1L << 40, 0.5), records());
    }

    private List<Object> lambdas(long wide, double half) {
        LongConsumer dropsResult = this::add;
        IntToLongFunction widens = this::add;
        Function<Integer, Object> unboxesAndBoxes = this::add;
        ToLongFunction<Character> widensCharacter = this::add;
        ToIntFunction<Supplier<Integer>> unboxesErased = Supplier::get;
        BiFunction<String, Integer, Character> unbound = String::charAt;
        Supplier<Empty> privateConstructor = Empty::new;
        IntFunction<int[]> array = int[]::new;
        Named captures = () -> wide + " " + half + " " + total;
        dropsResult.accept(wide);
        return List.of(
                widens.applyAsLong(-1),
                unboxesAndBoxes.apply(2),
                widensCharacter.applyAsLong('a'),
                unboxesErased.applyAsInt(() -> 7),
                unbound.apply("abc", 1),
                privateConstructor.get().toString(),
                array.apply(3).length,
                captures.twice().get(),
                constant().equals(constant()));
    }

    private long add(long more) {
        total += more;
        return total;
    }

    private static Named constant() {
        return () -> "";
    }

    /** Each differs from the first in one field at most. */
    private static List<Object> records() {
        var all = new ArrayList<Object>(List.of(new Empty(), new Empty()));
        for (int odd = -2; odd < 9; odd++) {
            all.add(new Wide(
                    odd == 0,
                    (byte) (odd == 1 ? -1 : 1),
                    odd == 2 ? 'a' : 'b',
                    (short) (odd == 3 ? -1 : 1),
                    odd == 4 ? -1 : 1,
                    odd == 5 ? 1L << 40 : 0,
                    odd == 6 ? -0f : 0f,
                    odd == 7 ? 0 : Double.NaN,
                    odd == 8 ? null : "a".repeat(2)));
        }
        var results = new ArrayList<Object>();
        for (Object one : all) {
            results.add(one.hashCode());
            Stream.concat(all.stream(), Stream.of((Object) null))
                    .map(one::equals)
                    .forEach(results::add);
        }
        return results;
    }
}
