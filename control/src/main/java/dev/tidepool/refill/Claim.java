package dev.tidepool.refill;

import dev.tidepool.antientropy.FillNews;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Run;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/** Has a partner sync a wiped node's fills, and then answer for each cell as it answers a read. */
record Claim(List<InCell> cells) implements Writable {
    static final Method<Claim, Answers> METHOD = new Method<>(MethodCode.REFILL_CLAIM, Claim::read, Answers::read);

    /** The answer that passes this is the reply's last. */
    private static final int MAX_REPLY_BYTES = 128 * 1024;

    /** The answer has the partner's state if that is past the known slot, which is -1 for none. */
    record InCell(long cell, long generation, Fill fill, long knownSlot) implements Writable {
        static InCell read(WireReader in) {
            return new InCell(in.int64(), in.varint(), Fill.read(in), in.varint() - 1);
        }

        @Override
        public void write(WireWriter out) {
            out.int64(cell).varint(generation).value(fill).varint(knownSlot + 1);
        }
    }

    /**
     * @param each for the first cells, as the member has encoded them
     * @param runs of their anchors, which the member has thereby promised. They are sent only if there are any
     */
    record Answers(List<AcceptorState> each, List<Run> runs) implements Writable {
        static Answers read(WireReader in) {
            return new Answers(
                    in.list(one -> one.bytes().reader().whole(AcceptorState::read)),
                    in.hasMore() ? in.list(Run::read) : List.of());
        }

        @Override
        public void write(WireWriter out) {
            write(each.stream().map(answer -> Bytes.wrap(answer.encode())).toList(), runs, out);
        }

        static void write(List<Bytes> encoded, List<Run> runs, WireWriter out) {
            out.list(encoded, WireWriter::bytes);
            if (!runs.isEmpty()) {
                out.list(runs);
            }
        }
    }

    static Claim read(WireReader in) {
        return new Claim(in.list(InCell::read));
    }

    @Override
    public void write(WireWriter out) {
        out.list(cells);
    }

    /** The encoding of the {@link Answers}, which may be sent only after a sync. */
    Writable answer(Replicas replicas, Acceptor acceptor) {
        var answers = new ArrayList<Bytes>();
        var runs = new LinkedHashSet<Run>();
        var scratch = new WireWriter();
        for (int bytes = 0; answers.size() < cells.size() && bytes < MAX_REPLY_BYTES; bytes += scratch.size()) {
            InCell claim = cells.get(answers.size());
            new FillNews.OfCell(claim.cell, new Fills(claim.generation, List.of(claim.fill))).tell(replicas);
            var read = new Prepare(claim.cell, claim.knownSlot, Ballot.NONE, 0, null, null);
            answers.add(Bytes.wrap(scratch.encode(acceptor.prepare(read, false))));
            replicas.quarantine().run(claim.cell, () -> {
                ReplicaRow row = replicas.row(claim.cell);
                if (row != null) {
                    replicas.lives().addRunOfAnchor(row, runs);
                }
            });
        }
        return out -> Answers.write(answers, List.copyOf(runs), out);
    }
}
