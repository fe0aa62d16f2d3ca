package dev.tidepool.roster;

import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.gossip.Entry;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Objects;

/** A read that a member answers once it has synced some entries of the roster, so that one disk has both them and the seat. */
public record InformedRead(List<Entry> entries, long cell, long knownSlot) implements Writable {
    /** Revocations in one request. At some 60 bytes each, they are less than a page of the roster. More take turns. */
    public static final int MAX_ENTRIES = 200;

    public static final Method<InformedRead, AcceptorState> METHOD = new Method<>(
            MethodCode.ROSTER_INFORMED_READ,
            in -> new InformedRead(readEntries(in), in.int64(), in.int64()),
            AcceptorState::read);

    /** The holders' revocations, which the view must have. */
    public static List<Entry> revocationsOf(List<String> holders, RosterView view) {
        return holders.stream()
                .map(holder -> Kind.SETTING.key(RosterView.revokedSetting(holder)))
                .map(key -> Objects.requireNonNull(view.ledger.get(key)))
                .toList();
    }

    /** The same of a bar or a removal that has been written. */
    public static List<Entry> entryOf(Reservation written, RosterView view) {
        return List.of(Objects.requireNonNull(view.ledger.get(written.key())));
    }

    public static List<Entry> readEntries(WireReader in) {
        List<Entry> entries = RosterMethods.TOPIC.readEntries(in);
        WireReader.require(entries.size() <= MAX_ENTRIES, "a request has too many revocations");
        return entries;
    }

    public Prepare asRead() {
        return new Prepare(cell, knownSlot, Ballot.NONE, 0, null, null);
    }

    @Override
    public void write(WireWriter out) {
        out.list(entries).int64(cell).int64(knownSlot);
    }
}
