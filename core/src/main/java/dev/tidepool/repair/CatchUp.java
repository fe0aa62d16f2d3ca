package dev.tidepool.repair;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Diagnosis;
import dev.tidepool.member.Replica;
import dev.tidepool.repair.Fitness.Condition;
import dev.tidepool.store.Table;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** After a start or an absence, compares every row with one other member's: that brings missed writes and lost seats. */
final class CatchUp {
    private static final int SLICE_ROWS = 512;
    private static final long SLICE_PAUSE_NS = 10 * Scheduler.MS;

    /** In a storm, when short of CPU, and while cells with no slack are mended, which brings their newest states anyway. */
    private static final long BUSY_SLICE_PAUSE_NS = 200 * Scheduler.MS;

    /** In a large cluster nearly every row has another peer, and one slice is more than a starved node can bear. */
    private static final int PEERS_PER_REST = 50;

    /** A pass that left a cell with no member to ask is repeated, after 1, 2, 4 and 8 s. The scrub finds the rest. */
    private static final int MAX_PASSES = 5;

    private final Parts parts;
    private final Outlook outlook;
    private final BooleanSupplier busy;

    /** The nodes that have not answered in this pass. Each is waited for once. */
    private final Set<Integer> unheard = new HashSet<>();

    private boolean wanted = true;
    private boolean running;
    private long cursor;
    private int unanswered;
    private int peersAsked;
    private int passes;
    private boolean missedSome;

    CatchUp(Parts parts, Outlook outlook, BooleanSupplier busy) {
        this.parts = parts;
        this.outlook = outlook;
        this.busy = busy;
        int self = parts.replicas().node();
        parts.dispatcher()
                .serve(Compare.METHOD, (compare, responder) -> responder.answer(compare.answer(parts.replicas())));
        // A paused or cut-off node hears afterwards that it was found silent, and overrides that a moment later.
        parts.health().onChange(node -> {
            wanted |= node == self && parts.health().diagnosis(self) != Diagnosis.FIT;
            parts.rpc().scheduler().soon(this::startIfWanted);
        });
        outlook.onChange((before, after) -> {
            wanted |= after.cutOff();
            startIfWanted();
        });
    }

    boolean behind() {
        return wanted || running;
    }

    private void startIfWanted() {
        if (wanted && !running && outlook.now().usableCount() > 0) {
            wanted = false;
            running = true;
            passes = 0;
            slice();
        }
    }

    private void slice() {
        var states = new ArrayList<CellState>();
        cursor = parts.store().scan(Table.REPLICAS, cursor, SLICE_ROWS, (cell, row) -> {
            CellState state = Replica.decode(row).state();
            if (state != null) {
                states.add(state);
            }
        });
        unanswered = 1;
        peersAsked = 0;
        compare(states);
        answered();
    }

    private void compare(List<CellState> states) {
        var byPeer = new LinkedHashMap<Integer, List<CellState>>();
        for (CellState state : states) {
            Integer peer = peerFor(state);
            if (peer != null) {
                byPeer.computeIfAbsent(peer, first -> new ArrayList<>()).add(state);
            }
        }
        unanswered += byPeer.size();
        peersAsked += byPeer.size();
        byPeer.forEach(this::compareWith);
    }

    private void compareWith(int peer, List<CellState> states) {
        List<Compare.Known> known = states.stream()
                .map(state -> new Compare.Known(state.cell(), state.slot()))
                .toList();
        var again = new ArrayList<CellState>();
        Consumer<CellState> learn = newer -> {
            parts.replicas().catchUp(newer.cell(), newer);
            // A peer that has left the cell knows only the swap that it left in.
            if (newer.membership().seatOf(peer) == null
                    && newer.membership().seatOf(parts.replicas().node()) != null) {
                again.add(newer);
            }
        };
        Compare.pull(parts.rpc(), peer, known, learn, all -> {
            if (!all) {
                unheard.add(peer);
            }
            compare(all ? again : states);
            answered();
        });
    }

    /** A stale member may have been wiped, and a node of this one's rack may have been away with it. */
    private @Nullable Integer peerFor(CellState state) {
        var checkup = new Checkup(state, outlook.now());
        List<Integer> peers = checkup.answering();
        peers.remove(Integer.valueOf(parts.replicas().node()));
        boolean anyUp = !peers.isEmpty();
        peers.removeAll(unheard);
        missedSome |= anyUp && peers.isEmpty();
        List<Integer> stale = checkup.nodes(Condition.STALE);
        Collections.rotate(peers, Math.floorMod(state.cell(), Seat.PER_CELL * Seat.PER_CELL));
        return peers.stream()
                .min(Comparator.comparing((Integer peer) -> stale.contains(peer))
                        .thenComparing(this::sharesRack))
                .orElse(null);
    }

    private boolean sharesRack(int node) {
        NodeInfo peer = parts.roster().view().node(node);
        return peer == null || peer.site().equals(parts.roster().self().site());
    }

    private void answered() {
        if (--unanswered > 0) {
            return;
        }
        long pauseNs = busy.getAsBoolean() ? BUSY_SLICE_PAUSE_NS : SLICE_PAUSE_NS;
        if (cursor == 0) {
            pauseNs = Scheduler.SECOND << passes;
            running = missedSome && ++passes < MAX_PASSES;
            missedSome = false;
            unheard.clear();
        }
        if (running) {
            long restNs = parts.health().restNs() * peersAsked / PEERS_PER_REST;
            parts.rpc().scheduler().after(Math.max(pauseNs, restNs), this::slice);
        } else {
            startIfWanted();
        }
    }
}
