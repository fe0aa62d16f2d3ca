package dev.tidepool.inspect;

import dev.tidepool.health.Health;
import dev.tidepool.health.Presence;
import dev.tidepool.inspect.InspectMethods.NodeIds;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.Words;
import dev.tidepool.witness.DiskCheck.Finding;
import dev.tidepool.witness.ReturnedSeats;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether every cell has got back what this node's last stop took from it, so that stopping the next node is as
 * safe as before. A node that lost its disk cannot know which cells it was in, so the other nodes are asked.
 */
public final class Comeback {
    private final Rpc rpc;
    private final RosterView roster;
    private final Health health;
    private final InspectService inspection;
    private final ReturnedSeats returned;

    /** All who ask during one inquiry share it. The gateway bounds their number. */
    private final List<Consumer<@Nullable String>> waiters = new ArrayList<>();

    /** No cell takes a lost seat again, so a yes holds until the node doubts its disk and begins another incarnation. */
    private @Nullable Integer backAs;

    private @Nullable SeatInquiry inquiry;

    public Comeback(Rpc rpc, RosterView roster, Health health, InspectService inspection, ReturnedSeats returned) {
        this.returned = returned;
        this.rpc = rpc;
        this.roster = roster;
        this.health = health;
        this.inspection = inspection;
    }

    /** {@code done} hears what is still missing, or null if nothing is. */
    public void check(Consumer<@Nullable String> done) {
        waiters.add(done);
        if (waiters.size() == 1) {
            inspection.recentVitals(this::inquire);
        }
    }

    private void inquire(Vitals own) {
        int incarnation = own.grantsSeatsIn();
        if (own.disk() != Finding.TRUSTED && own.disk() != Finding.OLD) {
            end("this node's seats do not count in full yet; `tidepool status` says what its disk waits for");
            return;
        }
        if (returned.awaitCatalog()) {
            end("this node last ran on another disk, and the catalog has yet to confirm the cells on this one");
            return;
        }
        if (backAs != null && backAs == incarnation) {
            end(null);
            return;
        }
        List<Integer> kept = own.oldSeats().stream()
                .filter(old -> Presence.of(old.standing()) == Presence.VOTING)
                .map(OldSeats::incarnation)
                .toList();
        var running = new FormerSeats.Running(Map.of(own.node(), incarnation), kept);
        if (inquiry == null || !inquiry.question.equals(running)) {
            inquiry = new SeatInquiry(rpc, running);
        }
        inquiry.ask(roster.nodeIds(), answers -> {
            String missing = judge(answers);
            backAs = missing == null ? incarnation : null;
            end(missing);
        });
    }

    /** A cell whose other members are all dead is not heard of, but stopping another node costs that cell nothing. */
    private @Nullable String judge(Map<Integer, NodeIds> missesByNode) {
        if (missesByNode.values().stream().anyMatch(named -> !named.nodes().isEmpty())) {
            return "some cells still lack the seats that this node had on its last disk; stop no other node until repair"
                    + " has replaced them";
        }
        List<Integer> unheard = roster.nodeIds().stream()
                .filter(node -> !missesByNode.containsKey(node))
                .toList();
        boolean enough = unheard.size() < missesByNode.size()
                && unheard.stream().allMatch(node -> health.diagnosis(node).silent());
        return enough
                ? null
                : "these nodes did not say whether their cells lack a seat of this node: "
                        + Words.some(Roll.of(roster).names(unheard));
    }

    private void end(@Nullable String missing) {
        List<Consumer<@Nullable String>> told = List.copyOf(waiters);
        waiters.clear();
        told.forEach(waiter -> waiter.accept(missing));
    }
}
