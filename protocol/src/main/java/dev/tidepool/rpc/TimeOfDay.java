package dev.tidepool.rpc;

import dev.tidepool.env.Role;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.random.RandomGenerator;

/** A node's wall clock, by which tools on several machines agree on one time. No vote depends on it. */
public record TimeOfDay(long sinceEpochUs) implements Writable {
    public static final Method<Nothing, TimeOfDay> METHOD = new Method<>(
                    MethodCode.INSPECT_TIME, Nothing::read, TimeOfDay::read)
            .openTo(Role.READER)
            .withAnyPrefix();

    private static final int FEW = 7;

    public static TimeOfDay read(WireReader in) {
        return new TimeOfDay(in.int64());
    }

    /** Enough of the nodes, drawn by chance, that one wrong clock is outvoted. */
    public static List<Integer> fewOf(List<Integer> nodes, RandomGenerator random) {
        var unasked = new ArrayList<>(nodes);
        var asked = new ArrayList<Integer>();
        while (asked.size() < FEW && !unasked.isEmpty()) {
            asked.add(unasked.remove(random.nextInt(unasked.size())));
        }
        return asked;
    }

    /** The later of two middle ones, and 0 if there is none. */
    public static long medianUs(Collection<TimeOfDay> times) {
        return times.stream()
                .mapToLong(TimeOfDay::sinceEpochUs)
                .sorted()
                .skip(times.size() / 2)
                .findFirst()
                .orElse(0);
    }

    @Override
    public void write(WireWriter out) {
        out.int64(sinceEpochUs);
    }
}
