package dev.tidepool.recovery;

import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Boots;
import dev.tidepool.env.Role;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.member.Pledge;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads all the catalog's empty shards with one request to each node. It is the plainest case of a linearizable read:
 * four proven seats hold the same state, know of no vote after it, and name no boot or fill that could void a reply.
 * In an anchored shard it is enough that they name the same.
 * Any other shard is left to a read of its own. See journal/catalog-room.md.
 */
public final class EmptyShards {
    private static final Method<Nothing, Seats> METHOD =
            new Method<>(MethodCode.CATALOG_EMPTY_SHARDS, Nothing::read, Seats::read).openTo(Role.BACKUP);

    /** So few are read one by one in less time than a silent node would cost. */
    private static final int FEW_SHARDS = 256;

    private static final int SLICE_SHARDS = 128;

    /** They fit one message. */
    private static final int MAX_SEATS = 16_384;

    /** A longer row is not worth decoding, as it nearly always lists a volume. */
    private static final int MAX_ROW_BYTES = 1_024;

    private final Store store;
    private final Replicas replicas;
    private final RosterView roster;
    private final Scheduler scheduler;
    private boolean passing;

    /** @param version the slot, plus the digest of the lives */
    private record QuietSeat(int shard, long cell, long version) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.varint(shard).int64(cell).varint(version);
        }
    }

    private record Seats(List<QuietSeat> list) implements Writable {
        static Seats read(WireReader in) {
            return new Seats(
                    in.list(each -> new QuietSeat(each.upTo(RosterView.MAX_SHARDS), each.int64(), each.varint())));
        }

        @Override
        public void write(WireWriter out) {
            out.list(list);
        }
    }

    public EmptyShards(Store store, Replicas replicas, RosterView roster, Scheduler scheduler) {
        this.store = store;
        this.replicas = replicas;
        this.roster = roster;
        this.scheduler = scheduler;
    }

    /** Gives the shards that are proven to have listed no volume at some moment of this call. */
    static void find(Rpc rpc, RosterView roster, Consumer<BitSet> done) {
        boolean pays = Shards.count(roster) > FEW_SHARDS && roster.protocol() >= Protocol.OLDEST;
        List<Integer> nodes = pays ? roster.nodeIds() : List.of();
        FanOut.ask(rpc, nodes, METHOD, Priority.BACKGROUND, Nothing.NOTHING, Timeouts.USUAL_NS, answers -> {
            var counts = new HashMap<QuietSeat, Integer>();
            var empty = new BitSet();
            for (Seats seats : answers.values()) {
                for (QuietSeat seat : seats.list()) {
                    if (counts.merge(seat, 1, Integer::sum) == Seat.MAJORITY) {
                        Location listed = roster.shard(seat.shard());
                        if (listed != null && listed.cell() == seat.cell()) {
                            empty.set(seat.shard());
                        }
                    }
                }
            }
            done.accept(empty);
        });
    }

    public void serve(Dispatcher dispatcher) {
        dispatcher.serve(METHOD, (nothing, responder) -> {
            if (passing) {
                responder.busy(0); // The pass under way began before this request, so it could miss a creation.
            } else {
                passing = true;
                pass(0, new ArrayList<>(), responder);
            }
        });
    }

    private void pass(int first, List<QuietSeat> found, Responder<Seats> responder) {
        int shards = Math.min(Shards.count(roster), MAX_SEATS);
        int end = Math.min(shards, first + SLICE_SHARDS);
        for (int shard = first; shard < end && replicas.canVote(); shard++) {
            Location listed = roster.shard(shard);
            ReplicaRow row = listed == null
                    ? null
                    : replicas.quarantine().callOrNull(listed.cell(), () -> rowIfQuietAndEmpty(listed.cell()));
            if (row != null) {
                found.add(new QuietSeat(
                        shard, row.cell(), row.slot() + replicas.bootsIn(row).digestOf(row.seats())));
            }
        }
        if (end < shards) {
            scheduler.after(0, () -> pass(end, found, responder));
        } else {
            passing = false;
            responder.answer(new Seats(found));
        }
    }

    private @Nullable ReplicaRow rowIfQuietAndEmpty(long cell) {
        byte[] bytes = store.get(Table.REPLICAS, cell);
        ReplicaRow row = bytes == null || bytes.length > MAX_ROW_BYTES ? null : replicas.row(cell);
        if (row == null
                || !replicas.standing(row).isProven()
                || !(row.isAnchored() || replicas.bootsIn(row).equals(Boots.NONE))) {
            return null;
        }
        Pledge pledge = replicas.pledge(cell, row.slot() + 1);
        boolean quiet = pledge.vote() == null && pledge.hearsay() == null;
        return quiet && Page.allOf(row.state().keys()).isEmpty() ? row : null;
    }
}
