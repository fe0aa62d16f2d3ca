package dev.tidepool.roster;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Scheduler;
import dev.tidepool.gossip.Entry;
import dev.tidepool.roster.RosterMethods.ServerName;
import dev.tidepool.roster.RosterMethods.ServerReply;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the cluster has a storage server that takes copies. Any node's yes will do. A no may
 * be stale, so it takes all but three of the nodes that a change can be confirmed on.
 */
public final class ServerSearch implements Rpc.Listener<ServerReply> {
    /** After a rack's death, up to three of a cell's members are silent. Two rounds then reach a live one. */
    private static final int NODES_PER_ROUND = 2;

    private static final long FIRST_PAUSE_NS = 4 * Scheduler.MS;

    /** Silence after those two rounds is a queue, which asking again would only lengthen. */
    private static final long QUEUED_PAUSE_NS = 250 * Scheduler.MS;

    private static final long MAX_PAUSE_NS = 500 * Scheduler.MS;

    /** Only a name that is mistyped or brand new waits for this, and only if one of the holders is silent. */
    private static final long HOLDERS_PATIENCE_NS = 500 * Scheduler.MS;

    private final Scheduler scheduler;
    private final Rpc.Exchange<ServerName, ServerReply> exchange;
    private final Rpc.Exchange<ServerName, ServerReply> denials;
    private final ServerName question;
    private final Supplier<List<Integer>> contacts;
    private final Supplier<List<NodeInfo>> known;
    private final IntConsumer onMet;
    private final Consumer<Finding> done;
    private final ArrayDeque<Integer> unasked = new ArrayDeque<>();
    private final Set<Integer> lacking = new HashSet<>();
    private final Set<Integer> unable = new HashSet<>();
    private final Set<Integer> holders = new LinkedHashSet<>();
    /** The nodes of 0.5.0, whose denials name no keepers. */
    private final Set<Integer> older = new HashSet<>();

    private Scheduler.Timer timer = () -> {};
    private @Nullable ServerStanding why;
    private long deadlineNs;
    private long hintNs;
    private long pauseNs = FIRST_PAUSE_NS;

    /** With no entry, and not {@code absent}, too few nodes could say. A hint above 0 says that they were busy. {@code why} is what the denials say of the server, unless all came from nodes of 0.5.0. */
    public record Finding(
            @Nullable Entry entry, boolean absent, @Nullable ServerStanding why, long retryAfterNs) {}

    /**
     * {@code contacts} are any nodes, best first, and {@code known} all that the party knows of. {@code onMet} hears of
     * those that are about to be asked.
     */
    public ServerSearch(
            Rpc rpc,
            String server,
            Supplier<List<Integer>> contacts,
            Supplier<List<NodeInfo>> known,
            IntConsumer onMet,
            Consumer<Finding> done) {
        this.scheduler = rpc.scheduler();
        this.question = new ServerName(server);
        this.contacts = contacts;
        this.known = known;
        this.onMet = onMet;
        this.done = done;
        this.exchange = rpc.open(RosterMethods.FIND_SERVER, Priority.CLIENT, this);
        this.denials = rpc.open(RosterMethods.DENY_SERVER, Priority.CLIENT, new Denials());
    }

    /** The finding comes once, and never from within this call. */
    public void start(long timeoutNs) {
        deadlineNs = scheduler.nowNs() + timeoutNs;
        ask();
    }

    @Override
    public void answered(int node, ServerReply reply) {
        if (reply.entry() != null) {
            end(new Finding(reply.entry(), false, null, 0));
        } else if (reply.holders().isEmpty()) {
            cannotSay(node);
        } else if (holders.isEmpty()) {
            turnTo(reply.holders());
        } else if (older.contains(node)) {
            lackedBy(node, List.of());
        }
    }

    @Override
    public void busy(int node, long retryAfterNs) {
        hintNs = Math.max(hintNs, retryAfterNs);
        cannotSay(node);
    }

    @Override
    public void notUnderstood(int node) {
        cannotSay(node);
    }

    private void cannotSay(int node) {
        if (!unable.add(node)) {
            return;
        }
        if (!holders.isEmpty()) {
            concludeIfAllHeard();
        } else if (unable.size() >= Seat.MAJORITY) {
            conclude();
        } else {
            askContacts(1);
        }
    }

    private void turnTo(List<Integer> first) {
        // An upload passes over silent nodes, so its copies may all lie beyond the first.
        holders.addAll(Keepers.after(first, known.get()));
        holders.forEach(onMet::accept);
        long nowNs = scheduler.nowNs();
        deadlineNs = nowNs + Math.min(HOLDERS_PATIENCE_NS, (deadlineNs - nowNs) / 2);
        pauseNs = FIRST_PAUSE_NS;
        timer.cancel();
        ask();
    }

    /** The party's own list may lack a node that has joined, and that has the server. */
    private void lackedBy(int node, List<Integer> itsKeepers) {
        lacking.add(node);
        itsKeepers.stream().filter(holders::add).forEach(onMet::accept);
        concludeIfAllHeard();
    }

    private void ask() {
        if (holders.isEmpty()) {
            askContacts(NODES_PER_ROUND);
        } else {
            denials.send(unheardHolders(), question);
        }
        long leftNs = Math.max(0, deadlineNs - scheduler.nowNs());
        timer = leftNs > pauseNs ? scheduler.after(pauseNs, this::ask) : scheduler.after(leftNs, this::conclude);
        pauseNs = Math.min(Math.max(2 * pauseNs, holders.isEmpty() ? QUEUED_PAUSE_NS : 0), MAX_PAUSE_NS);
    }

    private void askContacts(int count) {
        if (unasked.isEmpty()) {
            unasked.addAll(contacts.get());
            unasked.removeAll(unable);
        }
        for (int i = 0; i < count && !unasked.isEmpty(); i++) {
            exchange.send(List.of(unasked.remove()), question);
        }
    }

    private List<Integer> unheardHolders() {
        return holders.stream()
                .filter(node -> !lacking.contains(node) && !unable.contains(node))
                .toList();
    }

    /** Hearing them all also covers a change whose other copies were lost. */
    private void concludeIfAllHeard() {
        if (unheardHolders().isEmpty()) {
            conclude();
        }
    }

    private void conclude() {
        boolean absent = lacking.size() >= Upload.COPIES && holders.size() - lacking.size() < Upload.COPIES;
        end(new Finding(null, absent, why, absent ? 0 : hintNs));
    }

    private void end(Finding finding) {
        timer.cancel();
        exchange.close();
        denials.close();
        done.accept(finding);
    }

    private final class Denials implements Rpc.Listener<ServerReply> {
        @Override
        public void answered(int node, ServerReply reply) {
            if (reply.holders().isEmpty()) {
                ServerSearch.this.answered(node, reply);
            } else {
                why = reply.entry() != null || why == ServerStanding.BARRED
                        ? ServerStanding.BARRED
                        : ServerStanding.UNKNOWN;
                lackedBy(node, reply.holders());
            }
        }

        @Override
        public void busy(int node, long retryAfterNs) {
            ServerSearch.this.busy(node, retryAfterNs);
        }

        @Override
        public void notUnderstood(int node) {
            older.add(node);
            exchange.send(List.of(node), question);
        }
    }
}
