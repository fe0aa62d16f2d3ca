package dev.tidepool.client;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.wire.Bytes;

/**
 * What can be asked of a volume. Each takes effect at most once, and all on one volume are strictly serializable. A bad
 * name or an oversized transaction throws {@link IllegalArgumentException} at once.
 *
 * @param <R> a {@link Reply}, or a future of one
 */
public interface Operations<R> {
    /** Runs any action. The other methods are shorthands for this one. */
    R submit(String volume, Action action);

    /**
     * Makes {@code server} the only copy, in the next epoch, if it is one of the two copies of {@code epoch} and that is
     * current. A repeat of a granted request is granted while the epoch that it made is current.
     * It goes before all other work, but after this client's earlier writes to the volume. Only an attach that looks up
     * its secondary, or an attach or switchover that members defer, is passed.
     */
    default R promote(String volume, String server, long epoch) {
        return submit(volume, new Action.Promote(server, epoch));
    }

    /**
     * Names a new secondary, in the next epoch, if {@code primary} and {@code epoch} are current. It is refused if that
     * server is barred or removed, and not applied if no node in reach knows it.
     */
    default R attach(String volume, String primary, long epoch, String secondary) {
        return submit(volume, new Action.Attach(primary, epoch, secondary));
    }

    /**
     * Makes the primary and the secondary change places in one step, two epochs on, if {@code primary} and {@code epoch}
     * are current and there is a secondary. The primary must first have stopped taking writes, and mirrored all it took.
     */
    default R switchover(String volume, String primary, long epoch) {
        return submit(volume, new Action.Switchover(primary, epoch));
    }

    /** Returns the epoch, primary and secondary. */
    default R read(String volume) {
        return submit(volume, Transaction.READ);
    }

    /** Succeeds if {@code primary} and {@code epoch} are current. */
    default R check(String volume, String primary, long epoch) {
        return submit(volume, Transaction.check(primary, epoch));
    }

    /** Returns one value, which is empty if the key is absent. */
    default R get(String volume, Bytes key) {
        return submit(volume, Transaction.get(key));
    }

    /** Sets a key if {@code primary} and {@code epoch} are current. An empty value deletes it. */
    default R put(String volume, String primary, long epoch, Bytes key, Bytes value) {
        return submit(volume, Transaction.put(primary, epoch, key, value));
    }

    /** Sets a key if it holds {@code expected}, or is absent and {@code expected} is empty. */
    default R cas(String volume, Bytes key, Bytes expected, Bytes value) {
        return submit(volume, Transaction.cas(key, expected, value));
    }

    /** Reads keys, and writes others if every condition holds: all or nothing. */
    default R transact(String volume, Transaction transaction) {
        return submit(volume, transaction);
    }

    /** Ends the volume and frees its name. A later volume of that name starts above its last epoch. */
    default R delete(String volume) {
        return submit(volume, new Action.Delete());
    }
}
