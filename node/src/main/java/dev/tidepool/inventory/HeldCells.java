package dev.tidepool.inventory;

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
