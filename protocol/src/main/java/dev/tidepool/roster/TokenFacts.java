package dev.tidepool.roster;

import dev.tidepool.gossip.Entry;
import dev.tidepool.rpc.Method;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The entries of one node's roster by which a server's tokens are judged. */
public record TokenFacts(List<Entry> entries) implements Writable {
    public static final Method<ServerStanding.Query, TokenFacts> METHOD = new Method<>(
            35,
            "roster.token-facts",
            in -> new ServerStanding.Query(in.text()),
            in -> new TokenFacts(RosterMethods.TOPIC.readEntries(in)));

    public static TokenFacts of(String server, RosterView view) {
        return new TokenFacts(Stream.of(Kind.SETTING.key(RosterView.revokedSetting(server)), Kind.SERVER.key(server))
                .map(view.ledger::get)
                .filter(Objects::nonNull)
                .toList());
    }

    /** The later of each entry wins, so a member that is behind undoes nothing. */
    public void addTo(RosterView view) {
        view.ledger.merge(entries);
    }

    @Override
    public void write(WireWriter out) {
        out.list(entries);
    }
}
