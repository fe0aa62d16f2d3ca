package dev.tidepool.roster;

import dev.tidepool.cell.Location;
import dev.tidepool.gossip.Entry;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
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
 */
public record TokenFacts(List<Entry> entries, @Nullable Location seatedAt) implements Writable {
    public static final Method<Query, TokenFacts> METHOD = new Method<>(
            MethodCode.ROSTER_TOKEN_FACTS,
            in -> new Query(in.text(), in.int64()),
            in -> new TokenFacts(RosterMethods.TOPIC.readEntries(in), in.optional(Location::read)));

    /** The cell is 0 if there is none. */
    public record Query(String server, long cell) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.text(server).int64(cell);
        }
    }

    public static TokenFacts of(String server, RosterView view, @Nullable Location seatedAt) {
        return new TokenFacts(
                Stream.of(Kind.SETTING.key(RosterView.revokedSetting(server)), Kind.SERVER.key(server))
                        .map(view.ledger::get)
                        .filter(Objects::nonNull)
                        .toList(),
                seatedAt);
    }

    /** The later of each entry wins, so a member that is behind undoes nothing. */
    public void addTo(RosterView view) {
        view.ledger.merge(entries);
    }

    @Override
    public void write(WireWriter out) {
        out.list(entries).optional(seatedAt);
    }
}
