package dev.tidepool.health;

import dev.tidepool.gossip.Entry;
import dev.tidepool.gossip.Ledger;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireWriter;
import java.util.List;
import java.util.function.IntConsumer;

/** The gossiped diagnoses, by node. A node that has none is fit, so a healthy cluster's ledger is empty. */
final class Diagnoses {
    static final int GROUPS = 2;
    private static final int BUCKETS = GROUPS * Ledger.BUCKETS_PER_GROUP;

    final Ledger ledger = new Ledger(GROUPS);

    Diagnosis of(int node) {
        Entry entry = ledger.get(key(node));
        return entry == null ? Diagnosis.FIT : Diagnosis.read(entry.value().reader());
    }

    long version(int node) {
        return ledger.version(key(node));
    }

    /** Has no effect if the node has overridden a diagnosis since {@code seenVersion} was read. */
    void give(int node, long seenVersion, Diagnosis diagnosis) {
        byte[] value =
                new WireWriter(1).varint(Diagnosis.ALL.indexOf(diagnosis)).toArray();
        ledger.merge(List.of(new Entry(key(node), seenVersion + 1, Bytes.wrap(value))));
    }

    void onChange(IntConsumer listener) {
        ledger.onChange(entry -> listener.accept(entry.item(0, BUCKETS)));
    }

    private static long key(int node) {
        return Entry.key(0, BUCKETS, node);
    }
}
