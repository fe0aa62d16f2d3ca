package dev.tidepool.inventory;

import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.BarNotice;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.volumes.Volumes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Takes a name out of every volume's record, in favour of the other copy or else an heir. From then on the cells
 * themselves refuse it, whatever client it runs. Members must be vetoing new copies already, or more could follow.
 */
final class Eviction {
    static final int VOLUMES_AT_ONCE = 64;
    /** A record may change between its listing and its promote. The last pass only has to find nothing. */
    private static final int MAX_PASSES = 4;

    /** A busy cell can drop the receipts by which it would know a write, before that arrives. */
    private static final int MAX_CLOSINGS = 4;

    private static final String UNSETTLED = "some volumes did not answer, or kept changing";

    private final Rpc rpc;
    private final Volumes volumes;
    private final Lister lister;
    private final Plan plan;
    private final Consumer<Report> done;
    private final List<VolumePage.Volume> unanswered = new ArrayList<>();

    /** Those that missed the change, or may have saved it on another disk than the one with their seats. */
    private final Set<Integer> unaware;

    private int passes;
    private int handedOver;
    private int inherited;
    private boolean named;
    private boolean settled;
    private String doubt = UNSETTLED;

    /** Prepares the listing of one page. */
    interface Lister {
        Listing of(VolumeQuery query, Consumer<VolumePage> done);
    }

    /** The heir gets each volume that has no other copy, or only one that is shut out. Each slot that is closed leaves a {@link BarNotice} for the {@code missed} nodes. */
    record Plan(String evicted, String heir, Predicate<String> shutOut, List<Integer> missed) {}

    /**
     * @param settled no volume names the evicted, and nothing that is under way can make one do so
     * @param doubt why it is not settled
     * @param named whether any volume was found to name the evicted
     */
    record Report(
            boolean settled,
            String doubt,
            boolean named,
            int handedOver,
            int inherited,
            List<VolumePage.Volume> unanswered) {
        Report after(Report earlier) {
            return new Report(
                    settled,
                    doubt,
                    named || earlier.named,
                    handedOver + earlier.handedOver,
                    inherited + earlier.inherited,
                    unanswered);
        }
    }

    Eviction(Rpc rpc, Volumes volumes, Lister lister, Plan plan, Consumer<Report> done) {
        this.rpc = rpc;
        this.volumes = volumes;
        this.lister = lister;
        this.plan = plan;
        this.done = done;
        unaware = new HashSet<>(plan.missed());
    }

    void start() {
        passes++;
        unanswered.clear();
        settled = true;
        doubt = UNSETTLED;
        list("");
    }

    private void list(String after) {
        var steps = new ArrayList<Consumer<Runnable>>();
        lister.of(VolumeQuery.ALL.onServer(plan.evicted()).startingAfter(after), page -> {
                    settled &= page.complete() && page.volumes().isEmpty();
                    doubt = Objects.requireNonNullElse(page.doubt(), doubt);
                    for (VolumePage.Volume volume : page.volumes()) {
                        VolumeRecord record = volume.record();
                        if (record != null) {
                            steps.add(then -> handOver(volume.name(), record, then));
                        } else if (unanswered.size() < VolumeQuery.MAX_LIMIT) {
                            unanswered.add(volume);
                        }
                    }
                    String next = page.next();
                    BoundedWork.over(
                            steps, VOLUMES_AT_ONCE, Consumer::accept, next == null ? this::passed : () -> list(next));
                })
                .onUnsure(unaware::addAll)
                .onPassedOver((name, read) -> steps.add(then -> defeatLateWriter(name, read, then)))
                .start();
    }

    private void handOver(String name, VolumeRecord record, Runnable then) {
        named = true;
        new Succession(volumes, plan.shutOut()).handOver(name, record, plan.evicted(), plan.heir(), taker -> {
            handedOver += taker == Succession.Taker.OTHER_COPY ? 1 : 0;
            inherited += taker == Succession.Taker.HEIR ? 1 : 0;
            then.run();
        });
    }

    /** A vote or a creation that names the evicted may be under way for this volume, and could still be completed. */
    private void defeatLateWriter(String name, Outcome read, Runnable then) {
        Consumer<Boolean> ended = defeated -> {
            settled &= defeated;
            then.run();
        };
        if (read instanceof Outcome.Answered answered) {
            closeSlot(answered.state(), ended);
        } else {
            defeatClaims(name, ended);
        }
    }

    /** Disowning any cell defeats every claim that was prepared before. So does the one claim that wins. */
    private void defeatClaims(String name, Consumer<Boolean> ended) {
        List<Amendment> disown = List.of(new Amendment.Disown(name, rpc.random().nextLong()));
        volumes.catalog().amend(disown, Priority.CLIENT, Timeouts.PATIENT_NS, reply -> {
            Entries entries = reply.answer();
            if (entries == null || entries.full()) {
                ended.accept(false);
            } else if (entries.first().location() == null) {
                ended.accept(true);
            } else {
                readAgain(name, ended, winner -> closeSlot(winner, ended));
            }
        });
    }

    private void closeSlot(CellState read, Consumer<Boolean> ended) {
        List<Integer> untold =
                read.membership().nodes().stream().filter(unaware::contains).toList();
        closeSlot(read, untold, MAX_CLOSINGS, ended);
    }

    private void closeSlot(CellState read, List<Integer> untold, int triesLeft, Consumer<Boolean> ended) {
        List<Integer> told = untold.subList(0, Math.min(untold.size(), BarNotice.NAMES));
        List<Integer> rest = untold.subList(told.size(), untold.size());
        long id = told.isEmpty() ? rpc.random().nextLong() | 1 : BarNotice.newId(told, read, rpc.random());
        volumes.submit(read.name(), Request.closingSlotAfter(read, Timeouts.PATIENT_NS, id), outcome -> {
            if (outcome instanceof Outcome.Answered answered) {
                boolean clear = !answered.result().record().hasCopyOn(plan.evicted());
                if (clear && !rest.isEmpty()) {
                    closeSlot(answered.state(), rest, MAX_CLOSINGS, ended);
                } else {
                    ended.accept(clear);
                }
            } else if (outcome.reason() != Outcome.Reason.GONE && outcome.reason() != Outcome.Reason.FORGOTTEN) {
                ended.accept(false);
            } else {
                readAgain(read.name(), ended, now -> {
                    boolean closed = othersClosed(read, now, untold);
                    if (closed || triesLeft == 1) {
                        ended.accept(closed);
                    } else {
                        closeSlot(now, untold, triesLeft - 1, ended);
                    }
                });
            }
        });
    }

    /** The name's next cell was begun after the search, like any later volume. Only the own write leaves a notice. */
    private static boolean othersClosed(CellState read, CellState now, List<Integer> untold) {
        return now.cell() != read.cell() || (now.slot() > read.slot() && untold.isEmpty());
    }

    /** For a name that has had a volume since the search. Once that is gone, no earlier vote or claim is left. */
    private void readAgain(String name, Consumer<Boolean> ended, Consumer<CellState> ifClear) {
        volumes.submit(name, new Request(Transaction.READ, Priority.CLIENT, Timeouts.PATIENT_NS), outcome -> {
            if (outcome instanceof Outcome.Answered answered
                    && !answered.state().record().hasCopyOn(plan.evicted())) {
                ifClear.accept(answered.state());
            } else {
                ended.accept(Listing.isGone(outcome));
            }
        });
    }

    private void passed() {
        if (!settled && passes < MAX_PASSES) {
            start();
        } else {
            done.accept(new Report(settled, doubt, named, handedOver, inherited, List.copyOf(unanswered)));
        }
    }
}
