package dev.tidepool.inventory;

import dev.tidepool.consensus.Boot;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Role;
import dev.tidepool.gossip.Entry;
import dev.tidepool.roster.InformedRead;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.Fields;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Objects;

/**
 * One node's answer to a search, with what the asker has to confirm before it calls the search complete. A node's
 * roster and its rows can both be out of date, so it concludes nothing from them alone.
 *
 * @param candidates stranded only if there are too many doubtful volumes to name
 * @param doubtful the volumes whose cells, as this node last knew them, have no quorum without the silent nodes
 * @param assumed what it took the members of its other cells to be worth, by its roster
 * @param own what its own seats are worth, by its disk
 * @param proven the {@link Seats#digestOf} the seats that are not silent, by its roster. Whole cells and holders rest on it
 * @param unsure the members that a search for every vote could not count in full. Another disk may yet vote for them
 * @param shardSum in place of the checked shards, if the inquiry is summed: the node's {@linkplain ShardTally#shareOf shares}
 */
record Findings(
        Candidates candidates,
        List<Bytes> doubtful,
        List<Seats> assumed,
        List<Seats> own,
        long proven,
        Catalog catalog,
        List<Integer> unsure,
        long shardSum)
        implements Writable {
    private static final int UNSURE_TAG = 0;
    private static final int SHARD_SUM_TAG = 1;

    static final Method<Inquiry, Findings> METHOD =
            new Method<Inquiry, Findings>(MethodCode.INVENTORY_FIND, Inquiry::read, Findings::read).openTo(Role.SERVER);

    /**
     * @param asked the {@link #digestOf} of the nodes that the search is put to
     * @param thorough whether to name every assumption, as some node's roster has been found out of date
     * @param everyVote a single vote matters, and not only a quorum's, so a cell that lacks any member is doubtful
     * @param revocations a node syncs these before it answers, so that they are on the disk whose seats it shows
     * @param summed whether one number will do for all the shards that a node has checked
     */
    record Inquiry(
            Candidates.Search search,
            long asked,
            boolean thorough,
            boolean everyVote,
            List<Entry> revocations,
            boolean summed)
            implements Writable {
        private static final int REVOCATIONS_TAG = 0;
        private static final int SUMMED_TAG = 1;

        static long digestOf(List<Integer> nodes) {
            return nodes.stream().mapToLong(Integer::toUnsignedLong).sum();
        }

        static Inquiry read(WireReader in) {
            Candidates.Search search = Candidates.Search.read(in);
            long asked = in.int64();
            boolean thorough = in.bool();
            boolean everyVote = in.bool();
            Fields more = Fields.readTrailing(in);
            List<Entry> revocations =
                    Objects.requireNonNullElse(more.get(REVOCATIONS_TAG, InformedRead::readEntries), List.of());
            return new Inquiry(
                    search,
                    asked,
                    thorough,
                    everyVote,
                    revocations,
                    more.byTag().containsKey(SUMMED_TAG));
        }

        @Override
        public void write(WireWriter out) {
            out.value(search).int64(asked).bool(thorough).bool(everyVote);
            Fields.NONE
                    .with(REVOCATIONS_TAG, revocations.isEmpty() ? null : field -> field.list(revocations))
                    .with(SUMMED_TAG, summed ? Nothing.NOTHING : null)
                    .writeTrailing(out);
        }
    }

    /** The standing of all the seats of one incarnation of a node. */
    record Seats(int node, int incarnation, Standing standing) implements Writable {
        static Seats read(WireReader in) {
            return new Seats(in.int32(), in.int32(), in.oneOf(Standing.ALL));
        }

        /**
         * The same seats as held by one boot. They pass for another incarnation, so only the process that holds this very
         * boot confirms them. They are never proven, which keeps them out of the digest.
         */
        static Seats under(Boot boot, int node, int incarnation, Standing standing) {
            return new Seats(node, incarnation + Long.hashCode(boot.count()), standing.orWorse(Standing.UNWITNESSED));
        }

        /** Of the proven ones. The digests of several nodes add up. */
        static long digestOf(List<Seats> seats) {
            return seats.stream()
                    .filter(each -> each.standing.isProven())
                    .mapToLong(each -> (2L * each.node + 1) * Integer.toUnsignedLong(each.incarnation))
                    .sum();
        }

        /** Whether these are the assumed seats, and are worth no less. */
        boolean confirm(Seats assumed) {
            return incarnation == assumed.incarnation && assumed.standing.orWorse(standing) == assumed.standing;
        }

        @Override
        public void write(WireWriter out) {
            out.int32(node).int32(incarnation).varint(Standing.ALL.indexOf(standing));
        }
    }

    /**
     * A node's part in the catalog.
     *
     * @param shards how many there are, or 0 if it does not know
     * @param checked those in which it has found a holder for each volume that is not doubtful
     */
    record Catalog(int shards, List<ShardSeat> checked) implements Writable {
        static Catalog read(WireReader in) {
            return new Catalog(in.upTo(RosterView.MAX_SHARDS), in.list(ShardSeat::read));
        }

        @Override
        public void write(WireWriter out) {
            out.varint(shards).list(checked);
        }
    }

    /** @param membership a digest of the shard's cell and seats, and of their lives if it is anchored */
    record ShardSeat(int shard, long membership, Standing standing) implements Writable {
        static ShardSeat read(WireReader in) {
            return new ShardSeat(in.upTo(RosterView.MAX_SHARDS), in.int64(), in.oneOf(Standing.ALL));
        }

        @Override
        public void write(WireWriter out) {
            out.varint(shard).int64(membership).varint(Standing.ALL.indexOf(standing));
        }
    }

    private static Findings read(WireReader in) {
        Candidates candidates = Candidates.read(in);
        List<Bytes> doubtful = in.list(WireReader::bytes);
        List<Seats> assumed = in.list(Seats::read);
        List<Seats> own = in.list(Seats::read);
        long proven = in.int64();
        Catalog catalog = Catalog.read(in);
        Fields more = Fields.readTrailing(in);
        List<Integer> unsure =
                Objects.requireNonNullElse(more.get(UNSURE_TAG, field -> field.list(WireReader::int32)), List.of());
        long shardSum = Objects.requireNonNullElse(more.get(SHARD_SUM_TAG, WireReader::int64), 0L);
        return new Findings(candidates, doubtful, assumed, own, proven, catalog, unsure, shardSum);
    }

    @Override
    public void write(WireWriter out) {
        out.value(candidates)
                .list(doubtful, WireWriter::bytes)
                .list(assumed)
                .list(own)
                .int64(proven)
                .value(catalog);
        Fields.NONE
                .with(UNSURE_TAG, unsure.isEmpty() ? null : field -> field.list(unsure, WireWriter::int32))
                .with(SHARD_SUM_TAG, shardSum == 0 ? null : field -> field.int64(shardSum))
                .writeTrailing(out);
    }
}
