package dev.tidepool.inspect;

import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Quorum;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Timeouts;
import dev.tidepool.health.CellHealth;
import dev.tidepool.health.Presence;
import dev.tidepool.health.Prognosis;
import dev.tidepool.inspect.Explanation.Copy;
import dev.tidepool.inspect.Explanation.Finding;
import dev.tidepool.inspect.Explanation.Member;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Words;
import dev.tidepool.volumes.Proposing;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.witness.DiskCheck;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds a volume's cell, asks each member what it holds, reads it if it can, and puts that into words. */
final class Explainer {
    /** Each pointer leads to a later generation, and the catalog is seldom more than one behind. */
    private static final int MAX_POINTERS_FOLLOWED = 4;

    private static final String UNCONFIRMED =
            " The cell could not be read, so its primary is not known: the record shown may have been overtaken.";

    private final RosterView roster;
    private final Volumes volumes;
    private final Rpc rpc;

    Explainer(Rpc rpc, RosterView roster, Volumes volumes) {
        this.rpc = rpc;
        this.roster = roster;
        this.volumes = volumes;
    }

    /** A fresh answer takes a quorum of the shard. On the far side of a cut, any member's word has to do. */
    void explain(String volume, Consumer<Explanation> done) {
        lookUp(volume, true, done);
    }

    private void lookUp(String volume, boolean fresh, Consumer<Explanation> done) {
        volumes.catalog().lookUp(List.of(volume), fresh, Priority.CLIENT, Timeouts.USUAL_NS, reply -> {
            Entries entries = reply.answer();
            Location location = entries == null ? null : entries.first().location();
            if (location != null) {
                new Visit(volume, done).ask(location);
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

    /** A deletion counts once the catalog has freed the name, which a read sees to. The name may have a new cell. */
    private void followDeletion(String volume, Consumer<Explanation> done) {
        volumes.submit(volume, Request.of(Transaction.READ, Timeouts.USUAL_NS), outcome -> {
            if (outcome instanceof Outcome.Answered answer) {
                new Visit(volume, done).ask(answer.state().location());
            } else if (outcome instanceof Outcome.NotApplied failed && failed.reason() == Outcome.Reason.GONE) {
                done.accept(Explanation.withoutCell(volume, Finding.NO_SUCH_VOLUME, "The volume has been deleted."));
            } else {
                done.accept(Explanation.withoutCell(
                        volume,
                        Finding.CATALOG_UNREACHABLE,
                        "A deletion of the volume has begun. Too few nodes answer from here to tell whether it has"
                                + " ended, or whether the name has been used again."));
            }
        });
    }

    /** One look at the cell that the catalog names. */
    private final class Visit {
        private final String volume;
        private final Consumer<Explanation> done;
        private int pointersLeft = MAX_POINTERS_FOLLOWED;
        private @Nullable CellState newest;
        private boolean read;
        private boolean askedFormer;

        Visit(String volume, Consumer<Explanation> done) {
            this.volume = volume;
            this.done = done;
        }

        void ask(Location location) {
            Holding.ask(rpc, location.cell(), location.nodes(), Priority.CLIENT, held -> {
                held.values().forEach(holding -> learn(holding.replica().state()));
                goOn(location, held);
            });
        }

        private void learn(@Nullable CellState state) {
            if (state != null && (newest == null || state.slot() > newest.slot())) {
                newest = state;
            }
        }

        private void goOn(Location location, Map<Integer, Holding> held) {
            CellState state = newest;
            if (state != null && state.generation() > location.generation() && pointersLeft-- > 0) {
                ask(state.location());
            } else if (state != null && state.generation() < location.generation() && !askedFormer) {
                askedFormer = true;
                fetchMove(state, () -> goOn(location, held));
            } else if (state != null && state.deleted()) {
                followDeletion(volume, done);
            } else {
                Explanation seen = describe(volume, location, state, held, read);
                if (healthOf(seen.members()).prognosis() == Prognosis.NEEDS_PROOF) {
                    adviseOnDisks(seen, done);
                } else if (read || state == null || seen.finding() != Finding.CAN_COMMIT) {
                    done.accept(seen);
                } else {
                    read(state, () -> goOn(location, held), () -> done.accept(seen));
                }
            }
        }

        /** Until a move is installed, only the former members have it. */
        private void fetchMove(CellState before, Runnable then) {
            var route = new Route(before);
            Proposing.driverOf(volumes).submit(route, Request.of(Transaction.READ, Timeouts.USUAL_NS), outcome -> {
                learn(outcome instanceof Outcome.Answered answer ? answer.state() : route.state());
                then.run();
            });
        }

        /** Members hear of a promote late or never, and until then only their votes, in a quorum, show it. */
        private void read(CellState known, Runnable answered, Runnable unanswered) {
            Proposing.driverOf(volumes)
                    .submit(new Route(known), Request.of(Transaction.READ, Timeouts.USUAL_NS), outcome -> {
                        if (outcome instanceof Outcome.Answered answer) {
                            read = true;
                            learn(answer.state());
                            answered.run();
                        } else {
                            unanswered.run();
                        }
                    });
        }
    }

    private Explanation describe(
            String volume, Location location, @Nullable CellState state, Map<Integer, Holding> held, boolean read) {
        List<Member> members = location.nodes().stream()
                .map(node -> member(node, location, state, held.get(node), read))
                .sorted(Comparator.comparing((Member member) -> String.valueOf(member.site()))
                        .thenComparing(Member::node))
                .toList();
        CellHealth health = healthOf(members);
        boolean commits = health.commits();
        return new Explanation(
                volume,
                commits ? Finding.CAN_COMMIT : Finding.CANNOT_COMMIT,
                why(health, members) + (read || state == null ? "" : UNCONFIRMED),
                HexFormat.of().toHexDigits(location.cell()),
                state == null ? null : state.slot(),
                state == null ? null : state.record().epoch(),
                state == null ? List.of() : copies(state.record()),
                read,
                members,
                commits ? health.slack() : null,
                health.prognosis() == Prognosis.NEEDS_RECOVERY ? Words.RECOVER_COMMAND : null);
    }

    private static CellHealth healthOf(List<Member> members) {
        return new CellHealth(members.stream().map(Member::presence).toList());
    }

    /** A seat's standing does not tell a node that is still asking from one that has its answer. */
    private void adviseOnDisks(Explanation seen, Consumer<Explanation> done) {
        List<String> names = unproven(seen.members());
        Inspector.vitals(rpc, names.stream().map(NodeInfo::idOf).toList(), byNode -> {
            var findings = new HashMap<String, DiskCheck.Finding>();
            for (String name : names) {
                Vitals own = byNode.get(NodeInfo.idOf(name));
                findings.put(name, own == null ? DiskCheck.Finding.ASKING : own.disk());
            }
            boolean anyAbsent = !named(seen.members(), Presence.ABSENT).isEmpty();
            done.accept(seen.with(
                    new UnprovenDisks(findings, List.of(), anyAbsent).advice().get(0)));
        });
    }

    private List<Copy> copies(VolumeRecord record) {
        var primary = new Copy("primary", record.primary(), roster.server(record.primary()));
        String secondary = record.secondary();
        return secondary == null
                ? List.of(primary)
                : List.of(primary, new Copy("secondary", secondary, roster.server(secondary)));
    }

    private Member member(
            int node, Location location, @Nullable CellState state, @Nullable Holding holding, boolean read) {
        Seat seat = state == null ? null : state.membership().seatOf(node);
        boolean removed = roster.role(node) == NodeRole.REMOVED;
        boolean quarantined = Holding.QUARANTINED.equals(holding);
        boolean awaitsMove = state != null
                && state.generation() < location.generation()
                && holding != null
                && holding.replica().hasOpenOffer();
        boolean stuck = state != null && holding != null && holding.cannotTake(state);
        Presence presence = removed
                ? Presence.LOST
                : holding == null || quarantined || awaitsMove || stuck
                        ? Presence.ABSENT
                        : seat == null ? Presence.LOST : holding.presence(seat);
        String detail = switch (presence) {
            case VOTING ->
                lag(
                        Objects.requireNonNull(state),
                        Objects.requireNonNull(holding).replica().state(),
                        read);
            case SUSPECT -> "rebooted, so its disk may be an old copy";
            case UNWITNESSED -> "has rebooted, so it counts only in a quorum of five until it has rejoined";
            case WITHHELD -> "casts no vote: it is asking its witnesses, or its folder is a copy";
            case ABSENT ->
                holding == null
                        ? "does not answer"
                        : awaitsMove
                                ? "is new in the cell, and waits for a former member to hand it over"
                                : stuck
                                        ? "is behind, and has no heap left to catch up"
                                        : (quarantined ? "" : "disk fault: ") + holding.diskFault();
            case LOST -> removed ? "removed from the cluster" : "answers, but no longer has this seat";
        };
        NodeInfo info = roster.node(node);
        return info == null
                ? new Member("#" + node, null, null, presence, detail)
                : new Member(info.name(), info.site(), info.machine(), presence, detail);
    }

    private static String lag(CellState newest, @Nullable CellState own, boolean read) {
        long slots = newest.slot() - (own == null ? -1 : own.slot());
        if (slots == 0) {
            return read ? "up to date" : "has the record shown";
        }
        boolean promoted = own != null
                && own.record().epoch() < newest.record().epoch()
                && newest.record().secondary() == null;
        return slots == 1 && promoted
                ? "not told yet that the last promote was granted, which is normal"
                : Words.count(slots, "slot") + " behind; the next write brings it level";
    }

    private static List<String> unproven(List<Member> members) {
        return members.stream()
                .filter(member -> member.presence().isUnproven())
                .map(Member::node)
                .sorted()
                .toList();
    }

    private static String why(CellHealth health, List<Member> members) {
        int voting = health.count(Presence.VOTING);
        List<String> absent = named(members, Presence.ABSENT);
        int suspects = health.count(Presence.SUSPECT);
        int unwitnessed = health.count(Presence.UNWITNESSED);
        int rebooted = suspects + unwitnessed;
        int needed = voting >= Seat.MAJORITY ? Seat.MAJORITY : Quorum.size(suspects, unwitnessed);
        String count = (voting + rebooted) + " of 7 members can vote, and " + needed + " are needed"
                + (needed > Seat.MAJORITY ? ", as " + rebooted + " of them rebooted. " : ". ");
        String waiting = absent.isEmpty() ? "" : "It waits for " + String.join(", ", absent) + ". ";
        return switch (health.prognosis()) {
            case COMMITS -> count + "It can lose " + health.slack() + " more.";
            case NEEDS_PROOF, NEEDS_NODES -> (count + waiting).strip();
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
