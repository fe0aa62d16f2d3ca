package dev.tidepool.inspect;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.inspect.Explanation.Copy;
import dev.tidepool.inspect.Explanation.Finding;
import dev.tidepool.inspect.Explanation.Member;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds a volume's cell, asks each member what it holds, and puts that into words. */
final class Explainer {
    /** Each pointer leads to a later generation, and the catalog is seldom more than one behind. */
    private static final int MAX_POINTERS_FOLLOWED = 4;

    private final RosterView roster;
    private final CatalogClient catalog;
    private final FanOut<InspectMethods.CellId, Holding> holdings;

    Explainer(Rpc rpc, RosterView roster, CatalogClient catalog) {
        this.roster = roster;
        this.catalog = catalog;
        holdings = new FanOut<>(rpc, InspectMethods.HOLDING, Priority.CLIENT, Inspector.PATIENCE_NS);
    }

    /** A fresh answer takes a quorum of the shard. On the far side of a cut, any member's word has to do. */
    void explain(String volume, Consumer<Explanation> done) {
        lookUp(volume, true, done);
    }

    private void lookUp(String volume, boolean fresh, Consumer<Explanation> done) {
        catalog.lookUp(List.of(volume), fresh, Priority.CLIENT, Inspector.PATIENCE_NS, reply -> {
            Entries entries = reply.answer();
            Location location = entries == null ? null : entries.first().location();
            if (location != null) {
                visit(volume, location, null, MAX_POINTERS_FOLLOWED, done);
            } else if (entries != null) {
                done.accept(
                        Explanation.withoutCell(volume, Finding.NO_SUCH_VOLUME, "There is no volume of this name."));
            } else if (fresh) {
                lookUp(volume, false, done);
            } else {
                done.accept(Explanation.withoutCell(
                        volume,
                        Finding.CATALOG_UNREACHABLE,
                        "The catalog shard for this name does not answer from here, so the cell cannot be found."
                                + " Storage servers that know where it is do not need the catalog."));
            }
        });
    }

    private void visit(
            String volume, Location location, @Nullable CellState known, int pointersLeft, Consumer<Explanation> done) {
        holdings.ask(location.nodes(), new InspectMethods.CellId(location.cell()), held -> {
            CellState newest = known;
            for (Holding holding : held.values()) {
                CellState state = holding.replica().state();
                if (state != null && (newest == null || state.slot() > newest.slot())) {
                    newest = state;
                }
            }
            if (newest != null && newest.generation() > location.generation() && pointersLeft > 0) {
                visit(volume, newest.location(), newest, pointersLeft - 1, done);
            } else if (newest != null && newest.deleted()) {
                done.accept(Explanation.withoutCell(volume, Finding.NO_SUCH_VOLUME, "The volume has been deleted."));
            } else {
                done.accept(describe(volume, location, newest, held));
            }
        });
    }

    private Explanation describe(
            String volume, Location location, @Nullable CellState state, Map<Integer, Holding> held) {
        List<Member> members = location.nodes().stream()
                .map(node -> member(node, state, held.get(node)))
                .sorted(Comparator.comparing((Member member) -> String.valueOf(member.site()))
                        .thenComparing(Member::node))
                .toList();
        List<Presence> presences = members.stream().map(Member::presence).toList();
        Prognosis prognosis = Prognosis.of(presences);
        boolean commits = prognosis == Prognosis.COMMITS;
        return new Explanation(
                volume,
                commits ? Finding.CAN_COMMIT : Finding.CANNOT_COMMIT,
                why(prognosis, members, Prognosis.slack(presences)),
                HexFormat.of().toHexDigits(location.cell()),
                state == null ? null : state.slot(),
                state == null ? null : state.record().epoch(),
                state == null ? List.of() : copies(state.record()),
                members,
                commits ? Prognosis.slack(presences) : null,
                switch (prognosis) {
                    case NEEDS_VOUCH -> Words.vouchCommand(named(members, Presence.SUSPECT));
                    case NEEDS_RECOVERY -> Words.RECOVER_COMMAND;
                    case COMMITS, NEEDS_NODES -> null;
                });
    }

    private List<Copy> copies(VolumeRecord record) {
        var primary = new Copy("primary", record.primary(), roster.server(record.primary()));
        String secondary = record.secondary();
        return secondary == null
                ? List.of(primary)
                : List.of(primary, new Copy("secondary", secondary, roster.server(secondary)));
    }

    private Member member(int node, @Nullable CellState state, @Nullable Holding holding) {
        Seat seat = state == null ? null : state.membership().seatOf(node);
        boolean removed = roster.role(node) == NodeRole.REMOVED;
        Presence presence = removed
                ? Presence.LOST
                : holding == null ? Presence.ABSENT : seat == null ? Presence.LOST : holding.presence(seat);
        String detail = switch (presence) {
            case VOTING ->
                lag(
                        Objects.requireNonNull(state),
                        Objects.requireNonNull(holding).replica().state());
            case SUSPECT -> "rebooted, so its disk may be an old copy";
            case ABSENT -> holding == null ? "does not answer" : "disk fault: " + holding.diskFault();
            case LOST -> removed ? "removed from the cluster" : "answers, but no longer has this seat";
        };
        NodeInfo info = roster.node(node);
        return info == null
                ? new Member("#" + node, null, null, presence, detail)
                : new Member(info.name(), info.site(), info.machine(), presence, detail);
    }

    private static String lag(CellState newest, @Nullable CellState own) {
        long slots = newest.slot() - (own == null ? -1 : own.slot());
        return slots == 0 ? "up to date" : Words.count(slots, "slot") + " behind; the next request brings it level";
    }

    private static String why(Prognosis prognosis, List<Member> members, int slack) {
        int voting = named(members, Presence.VOTING).size();
        List<String> suspects = named(members, Presence.SUSPECT);
        List<String> absent = named(members, Presence.ABSENT);
        String count = voting + " of 7 members can vote, and 4 are needed. ";
        String waiting = absent.isEmpty() ? "" : "It waits for " + String.join(", ", absent) + ". ";
        return switch (prognosis) {
            case COMMITS ->
                voting >= Seat.MAJORITY
                        ? count + "It can lose " + slack + " more."
                        : "All 7 members answer, which lets the rebooted ones renew their seats. Until they have, it can lose none.";
            case NEEDS_VOUCH ->
                count + String.join(", ", suspects) + " rebooted, and count only if all 7 answer. " + waiting
                        + "If their disks were not restored from a copy, vouch for them.";
            case NEEDS_NODES -> (count + waiting).strip();
            case NEEDS_RECOVERY ->
                "Fewer than 4 seats are left. Only a recovery, which may lose data, can bring it back.";
        };
    }

    private static List<String> named(List<Member> members, Presence presence) {
        return members.stream()
                .filter(member -> member.presence() == presence)
                .map(Member::node)
                .toList();
    }
}
