package dev.tidepool.supervisor;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Condition;
import dev.tidepool.cell.LastServed;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.Reply;
import dev.tidepool.topology.Names;
import dev.tidepool.wire.Bytes;
import java.util.List;
import java.util.function.Function;

/** An operator's word that one server's copy is good. It is safe to repeat after any answer. */
public final class Declaration {
    private Declaration() {}

    /**
     * Returns the first answer that is not a grant, or else the last.
     *
     * @param empty the further word that no host has written to a volume that was restored without a first epoch
     * @throws IllegalArgumentException if no supervisor has ever made a copy of the volume, and no restore can have hidden that
     */
    public static Reply trust(String server, boolean empty, Function<Action, Reply> cell) {
        Names.check("server", server);
        Reply reply = cell.apply(Facts.READ);
        if (!(reply instanceof Reply.Ok read)) {
            return reply;
        }
        long first = Facts.firstEpochIn(read);
        // Blocks from the trash can be the first copy of a volume that has no other.
        boolean unopened = !empty
                && read.record().primary().equals(server)
                && read.record().secondary() == null;
        if (first < 0 || (first == 0 && Facts.restoredIn(read) == null && !unopened)) {
            throw new IllegalArgumentException(
                    "the volume has no first epoch, so no copy is known to be its own. If the"
                            + " key first-epoch was lost, `cas` it to the first_epoch in that copy's state.json");
        }
        if (empty && first != 0) {
            throw new IllegalArgumentException("--empty is only for a volume that has no first epoch");
        }
        VolumeRecord record = read.record();
        long next = record.epoch() + 1;
        Bytes former = read.values().get(Facts.READ.reads().indexOf(LastServed.KEY));
        Bytes word = LastServed.declaring(server, first, next, empty).value();
        // The word comes first, so that no other copy is whole in the next epoch, and none promotes from it.
        reply = cell.apply(replace(former, word, record.epoch()));
        if (reply instanceof Reply.Refused refused && refused.why() == Verdict.REFUSED) {
            return trust(server, empty, cell); // A living primary has just put its counts.
        }
        if (reply instanceof Reply.Ok && !record.primary().equals(server)) {
            reply = cell.apply(new Action.Attach(record.primary(), record.epoch(), server));
            if (!(reply instanceof Reply.Ok)) {
                var unused = cell.apply(replace(word, former, record.epoch()));
            }
        }
        if (reply instanceof Reply.Ok named) {
            reply = cell.apply(new Action.Promote(server, named.record().epoch()));
        }
        if (reply instanceof Reply.Ok && cell.apply(Transaction.get(LastServed.KEY)) instanceof Reply.Ok after) {
            // A living primary may have put its own key over the word.
            LastServed key = LastServed.parse(after.values().get(0));
            return key != null && key.epoch() < next ? trust(server, empty, cell) : reply;
        }
        return reply;
    }

    private static Transaction replace(Bytes expected, Bytes value, long epoch) {
        return new Transaction(
                List.of(new Condition.EpochIs(epoch), new Condition.Holds(LastServed.KEY, expected)),
                List.of(),
                List.of(new Transaction.Write(LastServed.KEY, value)));
    }
}
