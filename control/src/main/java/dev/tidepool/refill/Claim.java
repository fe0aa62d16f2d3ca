package dev.tidepool.refill;

import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;

/** Has a partner sync a wiped node's fills, and then answer for each cell as it answers a read. */
record Claim(List<InCell> cells) implements Writable {
    static final Method<Claim, Answers> METHOD = new Method<>(MethodCode.REFILL_CLAIM, Claim::read, Answers::read);

    /** The answer that passes this is the reply's last. */
    private static final int MAX_REPLY_BYTES = 64 * 1024;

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

    /** An {@link AcceptorState} for each of the first cells, as the member has encoded it. */
    record Answers(List<AcceptorState> each) implements Writable {
        static Answers read(WireReader in) {
            return new Answers(in.list(one -> one.bytes().reader().whole(AcceptorState::read)));
        }

        @Override
        public void write(WireWriter out) {
            out.list(each, (to, answer) -> to.bytes(Bytes.wrap(answer.encode())));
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
        var scratch = new WireWriter();
        for (int bytes = 0; answers.size() < cells.size() && bytes < MAX_REPLY_BYTES; bytes += scratch.size()) {
            InCell claim = cells.get(answers.size());
            new FillNews.OfCell(claim.cell, new Fills(claim.generation, List.of(claim.fill))).tell(replicas);
            var read = new Prepare(claim.cell, claim.knownSlot, Ballot.NONE, 0, null, null);
            answers.add(Bytes.wrap(scratch.encode(acceptor.prepare(read, false))));
        }
        return out -> out.list(answers, WireWriter::bytes);
    }
}
