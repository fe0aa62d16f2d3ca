package dev.tidepool.roster;

import dev.tidepool.env.Role;
import dev.tidepool.gossip.Entry;
import dev.tidepool.gossip.Topic;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests about the roster. */
final class RosterMethods {
    static final Topic TOPIC = new Topic(
            new Topic.Codes(MethodCode.ROSTER_NEWS, MethodCode.ROSTER_COMPARE, MethodCode.ROSTER_PULL),
            Kind.GROUPS,
            Kind.NODE_LIST_GROUPS,
            Kind::check);

    static final Method<Save, Saved> SAVE = new Method<>(
            MethodCode.ROSTER_SAVE,
            in -> new Save(in.bool(), TOPIC.readEntries(in)),
            in -> new Saved(TOPIC.readEntries(in)));

    static final Method<ServerName, ServerReply> FIND_SERVER = new Method<>(
                    MethodCode.ROSTER_FIND_SERVER, in -> new ServerName(in.text()), ServerReply::read)
            .openTo(Role.SERVER);

    /** Answered only by a node that four others are sure to know of, and that has had their rosters. */
    static final Method<Nothing, Known> IS_KNOWN =
            new Method<>(MethodCode.ROSTER_IS_KNOWN, Nothing::read, in -> new Known(!in.hasMore() || in.bool()));

    private RosterMethods() {}

    /** @param hasChecked whether the node has fetched all bars since its start, as its disk may have lacked one */
    record Known(boolean hasChecked) implements Writable {
        @Override
        public void write(WireWriter out) {
            if (!hasChecked) {
                out.bool(false); // Repair asks often, so the usual answer is empty.
            }
        }
    }

    record ServerName(String name) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.text(name);
        }
    }

    /**
     * A server's entry, or else the nodes that would be the first to have it.
     */
    record ServerReply(@Nullable Entry entry, List<Integer> holders) implements Writable {
        static ServerReply read(WireReader in) {
            Entry entry = in.optional(Entry::read);
            if (entry != null) {
                Kind.check(entry);
            }
            return new ServerReply(entry, in.list(WireReader::int32));
        }

        @Override
        public void write(WireWriter out) {
            out.optional(entry, WireWriter::value).list(holders, WireWriter::int32);
        }
    }

    /**
     * A page of an operator's change, answered once it is synced.
     *
     * @param founds this is the last page of a new cluster's roster, and the node has had all the others
     */
    record Save(boolean founds, List<Entry> entries) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.bool(founds).list(entries);
        }
    }

    /** Holds the node's entries that beat those of the page. */
    record Saved(List<Entry> newer) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.list(newer);
        }
    }
}
