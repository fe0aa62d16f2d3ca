package dev.tidepool.consensus;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.topology.Names;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/**
 * One node's signed word on whether some servers are barred, which a caller takes to the members that cannot ask it.
 *
 * @param challenge a word counts for this node only if its question had this number, and so came later than its doubt
 * @param hasChecked whether it has fetched all bars since its start
 * @param entries of its roster. The caller need not read them
 */
public record BarWord(int node, long challenge, boolean hasChecked, Bytes entries, Bytes signature)
        implements Writable {
    public static final Method<Question, BarWord> METHOD =
            new Method<Question, BarWord>(MethodCode.BAR_RELAY, Question::read, BarWord::read).openTo(Role.SERVER);

    private static final int MAX_SERVERS = 64;
    private static final int MAX_WORDS = Seat.PER_CELL;

    /** The words are other members' answers to the same servers and challenges. */
    public record Question(List<String> servers, List<Long> challenges, List<BarWord> words) implements Writable {
        static Question read(WireReader in) {
            var read = new Question(in.list(WireReader::text), in.list(WireReader::int64), in.list(BarWord::read));
            WireReader.require(
                    read.servers.size() <= MAX_SERVERS
                            && Math.max(read.challenges.size(), read.words.size()) <= MAX_WORDS,
                    "a question about bars is too long");
            WireReader.require(
                    read.servers.stream().allMatch(name -> Bytes.utf8(name).size() <= Names.MAX_BYTES),
                    "a server's name is too long");
            return read;
        }

        /** What a node signs. It starts unlike any {@link Attestation}, which has the same key. */
        public byte[] signedBy(int node, boolean hasChecked, Bytes entries) {
            return new WireWriter()
                    .int64(Attestation.NO_CELL)
                    .value(new Question(servers, challenges, List.of()))
                    .int32(node)
                    .bool(hasChecked)
                    .bytes(entries)
                    .toArray();
        }

        @Override
        public void write(WireWriter out) {
            out.list(servers, WireWriter::text)
                    .list(challenges, WireWriter::int64)
                    .list(words);
        }
    }

    private static BarWord read(WireReader in) {
        return new BarWord(in.int32(), in.int64(), in.bool(), in.bytes(), in.bytes());
    }

    @Override
    public void write(WireWriter out) {
        out.int32(node).int64(challenge).bool(hasChecked).bytes(entries).bytes(signature);
    }
}
