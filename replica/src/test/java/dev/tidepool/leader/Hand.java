package dev.tidepool.leader;

import static dev.tidepool.anchor.AnchoredCells.CELL;
import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.anchor.AnchoredCells;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.consensus.Parcel;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.lead.Ask;
import dev.tidepool.lead.Item;
import dev.tidepool.lead.Lead;
import dev.tidepool.lead.Reply;
import dev.tidepool.lead.Report;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimHost;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A caller with no mind of its own: a story says what it sends, to whom and when. */
final class Hand {
    static final long TIMEOUT_NS = 10 * SECOND;
    static final Bytes KEY = Bytes.utf8("k");

    final int id;
    final SimHost host;
    final Rpc rpc;

    /** What it does with each parcel that it is given. */
    Consumer<Parcel> onParcel = this::deliver;

    private final AnchoredCells cells;
    private final Rpc.Exchange<Parcel, Parcel> deliveries;
    private long serials;

    /** One request, and what has come back. */
    final class Sent implements Rpc.Listener<Report> {
        final List<Report> reports = new ArrayList<>();
        Consumer<Report> onReport = report -> {};
        long hintNs;
        private final int leader;
        private final Ask ask;
        private final Rpc.Exchange<Ask, Report> exchange;

        private Sent(int leader, Ask ask) {
            this.leader = leader;
            this.ask = ask;
            boolean asks = ask.items().stream().allMatch(item -> item.kind() == Item.Kind.QUESTION);
            Priority priority = Collections.min(
                    ask.items().stream().map(item -> item.request().priority()).toList());
            exchange = rpc.open(asks ? Lead.QUESTION : Lead.TRY, priority, this);
            repeat();
        }

        @Override
        public void answered(int node, Report report) {
            reports.add(report);
            onReport.accept(report);
            report.parcels().forEach(parcel -> onParcel.accept(parcel));
        }

        @Override
        public void busy(int node, long retryAfterNs) {
            hintNs = retryAfterNs;
        }

        void repeat() {
            exchange.send(List.of(leader), ask);
        }

        @Nullable
        Report last() {
            return reports.stream()
                    .filter(report -> !report.replies().contains(Reply.PENDING))
                    .findFirst()
                    .orElse(null);
        }

        /** Repeats the request until it has ended, as a caller does. */
        Report await() {
            for (int i = 0; i < 200 && !cells.clock.runUntil(() -> last() != null, 100 * MS); i++) {
                repeat();
            }
            assertThat(last()).as("the last report").isNotNull();
            return last();
        }

        Reply reply() {
            return await().replies().get(0);
        }

        Verdict verdict() {
            assertThat(reply().result()).as("%s", reply()).isNotNull();
            return reply().result().verdict();
        }
    }

    /** Its id is below 0. With no claims it has the cluster key. */
    Hand(AnchoredCells cells, int id, @Nullable Claims claims) {
        this.cells = cells;
        this.id = id;
        host = cells.network.start(id);
        host.claim(claims);
        rpc = cells.rpc(host);
        deliveries = rpc.open(Lead.CARRY, Priority.CLIENT, (node, parcel) -> onParcel.accept(parcel));
    }

    static Claims server(String name) {
        return Claims.of(Role.SERVER, name, 0, Integer.MAX_VALUE);
    }

    static Claims reader() {
        return Claims.of(Role.READER, "reader", 0, Integer.MAX_VALUE);
    }

    static Item question(Action action) {
        return Item.question(Request.of(action, TIMEOUT_NS));
    }

    static Action set(String value) {
        return new Transaction(List.of(), List.of(), List.of(new Transaction.Write(KEY, Bytes.utf8(value))));
    }

    static Action cas(String expected, String value) {
        return Transaction.cas(KEY, Bytes.utf8(expected), Bytes.utf8(value));
    }

    /** A try, with the stamp that the newest member would give it now. */
    Item attempt(Action action) {
        long stamp = action instanceof Action.Promote ? 1 : newest().receipts().nextStamp();
        return Item.attempt(Request.of(action, TIMEOUT_NS), rpc.random().nextLong() | 1, stamp);
    }

    CellState newest() {
        return AnchoredCells.NODES.stream()
                .map(node -> cells.member(node).state())
                .max(Comparator.comparingLong(CellState::slot))
                .orElseThrow();
    }

    Sent send(int leader, Item... items) {
        return sendAfter(0, leader, items);
    }

    Sent sendAfter(int waitedMs, int leader, Item... items) {
        return new Sent(leader, new Ask(CELL, 0, ++serials, false, List.of(items), waitedMs, 0));
    }

    void write(int leader, Action action) {
        assertThat(send(leader, attempt(action)).verdict()).isEqualTo(Verdict.OK);
    }

    Result read(int leader) {
        Reply reply = send(leader, question(Transaction.get(KEY))).reply();
        assertThat(reply.current()).as("%s", reply).isTrue();
        return reply.result();
    }

    String value(int leader) {
        return read(leader).values().get(0).toString();
    }

    void deliver(Parcel parcel) {
        deliveries.send(List.of(parcel.to()), parcel);
    }
}
