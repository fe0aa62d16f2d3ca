package dev.tidepool.member;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Boot;
import dev.tidepool.consensus.Boots;
import dev.tidepool.env.LongMap;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The latest boot that a node knows for each incarnation of its partners, and the boots under which it holds its own. */
public final class KnownBoots {
    /** One for each node of the largest cluster, at some 60 bytes. */
    private static final int FIRST_SWEEP_ROWS = 4_096;

    private final int self;
    private final Store store;
    private final Set<Long> unused = new LinkedHashSet<>();

    /** Those of this node that no earlier process has held. */
    private final Set<Boots.Claim> drawn = new HashSet<>(0);

    private int sweepAtRows = FIRST_SWEEP_ROWS;
    private Consumer<Boots.Claim> onOutbid = claim -> {};

    KnownBoots(int self, Store store) {
        this.self = self;
        this.store = store;
    }

    /** The listener hears when another copy of this node's disk has claimed its seats with a later boot. */
    public void onOutbid(Consumer<Boots.Claim> listener) {
        onOutbid = listener;
    }

    public Boot of(Seat seat) {
        return of(seat.node(), seat.incarnation());
    }

    public Boots of(List<Seat> seats) {
        var claims = new ArrayList<Boots.Claim>(0);
        for (Seat seat : seats) {
            Boot boot = of(seat);
            if (!boot.isNone()) {
                claims.add(new Boots.Claim(seat.node(), seat.incarnation(), boot));
            }
        }
        return new Boots(claims);
    }

    public Gathering gather() {
        return new Gathering();
    }

    /** The boots of many cells' seats. They name the same few incarnations again and again, and each is looked up once. */
    public final class Gathering {
        private final LongMap<Seat> seen = new LongMap<>();
        private final List<Seat> distinct = new ArrayList<>();

        public void add(List<Seat> seats) {
            for (int i = 0; i < seats.size(); i++) {
                Seat seat = seats.get(i);
                long key = key(seat.node(), seat.incarnation());
                if (seen.get(key) == null) {
                    seen.put(key, seat);
                    distinct.add(seat);
                }
            }
        }

        public Boots all() {
            return of(distinct);
        }
    }

    /** It never takes a boot of this node itself, or two copies of its disk would pass for one. */
    public void learn(Boots boots) {
        for (Boots.Claim claim : boots.claims()) {
            if (claim.node() != self) {
                keep(claim);
            } else if (isNews(claim)) {
                onOutbid.accept(claim);
            }
        }
    }

    /** For a wiped node, to which the boots of its lost disk mean nothing. */
    void learnOfOthers(Boots boots) {
        for (Boots.Claim claim : boots.claims()) {
            if (claim.node() != self) {
                keep(claim);
            }
        }
    }

    /** From now on this node's replies name the boot. It must have been drawn by this node. */
    public void hold(int incarnation, Boot boot) {
        var claim = new Boots.Claim(self, incarnation, boot);
        if (isNews(claim)) {
            drawn.add(claim);
        }
        keep(claim);
    }

    /** Whether no earlier process can have proposed under the boot that holds the incarnation's seats. */
    boolean isOfThisRun(int incarnation) {
        return drawn.contains(new Boots.Claim(self, incarnation, held(incarnation)));
    }

    public Boot held(int incarnation) {
        return of(self, incarnation);
    }

    /** Begins to note which boots are looked up, if so many have been learned that a sweep is worth a pass over the rows. */
    public boolean beginSweep() {
        if (!unused.isEmpty() || store.size(Table.BOOTS) < sweepAtRows) {
            return false;
        }
        store.scan(Table.BOOTS, 0, Integer.MAX_VALUE, (key, row) -> unused.add(key));
        return true;
    }

    /** Forgets the partners' boots that no row has named since. A seat of its own may so far be only an offer. */
    public void endSweep(boolean readAllRows) {
        if (readAllRows) {
            unused.stream().filter(key -> key >> Integer.SIZE != self).forEach(key -> store.remove(Table.BOOTS, key));
        }
        unused.clear();
        sweepAtRows = FIRST_SWEEP_ROWS + 2 * store.size(Table.BOOTS);
    }

    static long key(int node, int incarnation) {
        return (long) node << Integer.SIZE | Integer.toUnsignedLong(incarnation);
    }

    boolean isEmpty() {
        return store.size(Table.BOOTS) == 0;
    }

    private void keep(Boots.Claim claim) {
        if (isNews(claim)) {
            store.put(
                    Table.BOOTS,
                    key(claim.node(), claim.incarnation()),
                    claim.boot().encode());
        }
    }

    private boolean isNews(Boots.Claim claim) {
        return claim.boot().isAfter(of(claim.node(), claim.incarnation()));
    }

    Boot of(int node, int incarnation) {
        if (!unused.isEmpty()) {
            unused.remove(key(node, incarnation));
        }
        byte[] row = store.get(Table.BOOTS, key(node, incarnation));
        return row == null ? Boot.NONE : new WireReader(row).whole(Boot::read);
    }
}
