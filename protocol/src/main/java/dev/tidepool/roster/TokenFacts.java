package dev.tidepool.roster;

import dev.tidepool.cell.Location;
import dev.tidepool.gossip.Entry;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.wire.Fields;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one node's roster by which a server's tokens are judged.
 *
 * @param seatedAt the cell that was asked about, if the node is a member and has voted for no move or end of it
 * @param mayHaveForgotten whether the node may have lost a revocation that it once saved, with an old or an empty disk
 */
public record TokenFacts(List<Entry> entries, @Nullable Location seatedAt, boolean mayHaveForgotten)
        implements Writable {
    private static final int FORGOTTEN_TAG = 0;

    public static final Method<Query, TokenFacts> METHOD = new Method<>(
            MethodCode.ROSTER_TOKEN_FACTS,
            in -> new Query(in.text(), in.int64()),
            in -> new TokenFacts(
                    RosterMethods.TOPIC.readEntries(in),
                    in.optional(Location::read),
                    Boolean.TRUE.equals(Fields.readTrailing(in).get(FORGOTTEN_TAG, WireReader::bool))));

    /** The cell is 0 if there is none. */
    public record Query(String server, long cell) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.text(server).int64(cell);
        }
    }

    public static TokenFacts of(String server, RosterView view, @Nullable Location seatedAt, boolean mayHaveForgotten) {
        return new TokenFacts(
                Stream.of(Kind.SETTING.key(RosterView.revokedSetting(server)), Kind.SERVER.key(server))
                        .map(view.ledger::get)
                        .filter(Objects::nonNull)
                        .toList(),
                seatedAt,
                mayHaveForgotten);
    }

    /** The later of each entry wins, so a member that is behind undoes nothing. */
    public void addTo(RosterView view) {
        view.ledger.merge(entries);
    }

    @Override
    public void write(WireWriter out) {
        out.list(entries).optional(seatedAt);
        Fields.NONE
                .with(FORGOTTEN_TAG, mayHaveForgotten ? field -> field.bool(true) : null)
                .writeTrailing(out);
    }
}
