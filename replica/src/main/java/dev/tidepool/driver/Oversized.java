package dev.tidepool.driver;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Condition;
import dev.tidepool.cell.Transaction;
import dev.tidepool.wire.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps bytes that no cell could hold out of votes. A promote must finish an open slot, whatever its link loses. */
final class Oversized {
    private Oversized() {}

    /** An action with the same effect on every state whose keys have this limit. */
    static Action trim(Action action, int maxKeyBytes) {
        if (!(action instanceof Transaction transaction) || action.sizeBytes() <= maxKeyBytes) {
            return action;
        }
        List<Condition> conditions = transaction.conditions();
        if (tooManyToHold(conditions, maxKeyBytes)) {
            List<Condition> never = List.of(new Condition.Holds(Bytes.EMPTY, Bytes.wrap(new byte[maxKeyBytes])));
            return new Transaction(never, transaction.reads(), Transaction.REFUSAL.writes());
        }
        var changes = new HashMap<Bytes, Bytes>();
        transaction.writes().forEach(write -> changes.put(write.key(), write.value()));
        return bytesOf(changes) <= maxKeyBytes
                ? action
                : new Transaction(
                        conditions,
                        transaction.reads(),
                        List.of(new Transaction.Write(Bytes.EMPTY, Bytes.wrap(new byte[maxKeyBytes]))));
    }

    private static boolean tooManyToHold(List<Condition> conditions, int maxKeyBytes) {
        var expected = new HashMap<Bytes, Bytes>();
        for (Condition condition : conditions) {
            if (condition instanceof Condition.Holds holds) {
                expected.put(holds.key(), holds.value());
            }
        }
        return bytesOf(expected) > maxKeyBytes;
    }

    /** The least that a state with these pairs takes. An empty value stands for no key. */
    private static long bytesOf(Map<Bytes, Bytes> pairs) {
        return pairs.entrySet().stream()
                .filter(pair -> pair.getValue().size() > 0)
                .mapToLong(pair -> (long) pair.getKey().size() + pair.getValue().size())
                .sum();
    }
}
