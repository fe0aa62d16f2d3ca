package dev.tidepool.inventory;

import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/** For each cell that it was asked about, whether a node has a state of at least that generation. */
record HeldCells(int incarnation, List<Boolean> held) implements Writable {
    static final Method<Query, HeldCells> METHOD =
            new Method<>(MethodCode.INVENTORY_HELD, Query::read, HeldCells::read);

    record Cell(long id, long generation) implements Writable {
        /** No cell gets this far, so a node of 0.8.0 denies having a group. */
        private static final long GROUPS = 1L << 60;

        /** Stands for all of a shard's cells whose first seat the node has, by the sum of their digests. */
        static Cell group(int shard, long sum) {
            return new Cell(sum, GROUPS + shard);
        }

        boolean isHeldIn(Replicas replicas, int shards) {
            return generation < GROUPS
                    ? replicas.generation(id) >= generation
                    : generation < GROUPS + shards
                            && replicas.index().firstSeatsIn((int) (generation - GROUPS), shards) == id;
        }

        @Override
        public void write(WireWriter out) {
            out.int64(id).varint(generation);
        }
    }

    record Query(List<Cell> cells) implements Writable {
        private static Query read(WireReader in) {
            return new Query(in.list(each -> new Cell(each.int64(), each.varint())));
        }

        @Override
        public void write(WireWriter out) {
            out.list(cells);
        }
    }

    private static HeldCells read(WireReader in) {
        return new HeldCells(in.int32(), in.list(WireReader::bool));
    }

    @Override
    public void write(WireWriter out) {
        out.int32(incarnation).list(held, WireWriter::bool);
    }
}
