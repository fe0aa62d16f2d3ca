package dev.tidepool.repair.reconfigure;

import dev.tidepool.antientropy.RequestWindow;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Rpc;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Lets a few of repair's rounds run at a time. Each costs every member messages of its own, so a group of cells that came
 * at once would swamp a slow member, and its repeats would keep it so.
 */
final class RoundGate {
    private static final int MOST_ROUNDS = 4;

    /** A round that takes longer makes way for the next, since its cell may have no quorum. */
    private static final long PLACE_NS = 250 * Scheduler.MS;

    /** A caller that is turned away tries again at once, so it hears of that late. */
    private static final long REFUSAL_NS = 2 * Scheduler.SECOND;

    private final Rpc rpc;
    private final RequestWindow window;
    private final boolean keepsALine;

    /** The rounds that get their turn beside a swamped member, unless their refusal comes first. */
    private final Set<Waiter> line = new LinkedHashSet<>(0);

    private boolean oneWithASwampedMember;

    /** With a line a swamped member gets no rest between the rounds. */
    RoundGate(Rpc rpc, boolean keepsALine) {
        this.rpc = rpc;
        this.keepsALine = keepsALine;
        window = new RequestWindow(rpc.scheduler(), MOST_ROUNDS);
    }

    /** Runs one of the two. The round runs what it is given once it has ended. */
    void enter(List<Integer> members, Consumer<Runnable> round, Runnable refused) {
        window.add(() -> PLACE_NS, leave -> {
            if (members.stream().noneMatch(rpc.congestion()::isSwamped)) {
                round.accept(leave);
            } else if (oneWithASwampedMember) {
                rpc.scheduler().soon(leave);
                var waiter = new Waiter(round, refused);
                if (keepsALine) {
                    line.add(waiter);
                }
            } else {
                oneWithASwampedMember = true;
                round.accept(() -> {
                    passTheTurnOn();
                    leave.run();
                });
            }
        });
    }

    private void passTheTurnOn() {
        oneWithASwampedMember = !line.isEmpty();
        if (oneWithASwampedMember) {
            Waiter next = line.iterator().next();
            line.remove(next);
            next.refusal.cancel();
            rpc.scheduler().soon(() -> next.round.accept(this::passTheTurnOn));
        }
    }

    private final class Waiter {
        final Consumer<Runnable> round;
        final Scheduler.Timer refusal;

        Waiter(Consumer<Runnable> round, Runnable refused) {
            this.round = round;
            refusal = rpc.scheduler().after(REFUSAL_NS, () -> {
                line.remove(this);
                refused.run();
            });
        }
    }
}
