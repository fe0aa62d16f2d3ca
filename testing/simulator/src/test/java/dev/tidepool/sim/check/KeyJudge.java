package dev.tidepool.sim.check;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the tries of each request key to what the cells decided, in all the volumes that have had its name. A key takes
 * effect at most once, is never both granted and refused, and gets its first grant or a refusal with a current record.
 */
public final class KeyJudge {
    private final World world;
    private final Chronicle chronicle;
    private final Tenures tenures;
    private final Map<Long, Case> cases = new HashMap<>();

    private static final class Case {
        final Object request;

        @Nullable
        Result effect;

        @Nullable
        CellState effectIn;

        @Nullable
        CellState refusedIn;

        @Nullable
        Object refusal;

        /** A try of a creation that failed refuses nothing, but has had no effect itself. */
        int triesNotFailed;

        Case(Object request) {
            this.request = request;
        }
    }

    public KeyJudge(World world, Chronicle chronicle, Tenures tenures) {
        this.world = world;
        this.chronicle = chronicle;
        this.tenures = tenures;
        tenures.onNamed(first -> first.receipts().recent().forEach(receipt -> settled(receipt.id(), first)));
        chronicle.listen((before, value, after) -> value.commands().stream()
                .map(Command::id)
                .distinct()
                .filter(id -> before.receipts().find(id) == null)
                .forEach(id -> settled(id, after)));
    }

    private void settled(long id, CellState state) {
        Case of = cases.get(id);
        Result result = state.receipts().find(id);
        if (of == null || result == null || result.verdict() != Verdict.OK) {
            return;
        }
        boolean repeat = of.request instanceof Action.Promote && result.equals(of.effect);
        Violation.unless(of.effect == null || repeat, "a key took effect twice: %s, again in %s", of.request, state);
        Violation.unless(of.refusal == null, "a refused key took effect: %s, after %s", of.request, of.refusal);
        of.effect = result;
        of.effectIn = state;
        checkCause(of);
    }

    private static void checkCause(Case of) {
        Violation.unless(
                of.effect == null || of.triesNotFailed > 0, "every try failed, yet it took effect: %s", of.request);
    }

    /** Opens one try of a write. */
    public Consumer<Outcome> open(String name, Action action, Request.Key key) {
        Case of = caseOf(key, action);
        of.triesNotFailed++;
        CellState atStart = tenures.newest(name);
        noteRetry(of, atStart);
        return outcome -> {
            world.trace.note("TOLD key %d, %s: %s", key.id(), action, outcome);
            if (outcome instanceof Outcome.Answered answered) {
                Result result = answered.result();
                if (result.verdict() == Verdict.OK) {
                    granted(of, result);
                } else {
                    refused(of, result, result.verdict());
                    of.refusedIn = atStart;
                    Violation.unless(
                            tenures.since(atStart)
                                            .anyMatch(state -> state.record().equals(result.record()))
                                    || isWithinOneSlot(result.record(), atStart),
                            "a refusal's record is not current: %s got %s, after %s",
                            action,
                            result,
                            atStart.record());
                }
            } else if (outcome instanceof Outcome.NotApplied) {
                refused(of, outcome, outcome.reason());
            } else {
                world.reach("key: unknown, " + outcome.reason());
            }
        };
    }

    /** Opens one try of a creation. */
    public Consumer<Creation> open(NewVolume volume, Request.Key key) {
        Case of = caseOf(key, volume);
        of.triesNotFailed++;
        if (of.effectIn != null) {
            noteRetry(of, tenures.newest(volume.name()));
        }
        return creation -> {
            world.trace.note("TOLD key %d, %s: %s %s", key.id(), volume, creation.status(), creation.problem());
            switch (creation.status()) {
                case CREATED ->
                    granted(of, new Result(Verdict.OK, creation.route().record(), List.of()));
                case UNKNOWN -> world.reach("key: unknown, of a creation");
                case EXISTS, BAD_INPUT -> refused(of, creation, creation.status());
                case FAILED -> {
                    of.triesNotFailed--;
                    checkCause(of);
                }
            }
        };
    }

    private Case caseOf(Request.Key key, Object request) {
        Case of = cases.computeIfAbsent(key.id(), id -> new Case(request));
        key.spellings().forEach(id -> cases.put(id, of));
        chronicle.noteKey(key, request);
        return of;
    }

    /** One slot can go through several epochs, and no state then shows those in between. */
    private boolean isWithinOneSlot(VolumeRecord record, CellState start) {
        return record.epoch() > start.record().epoch()
                && record.epoch() < tenures.newest(start.name()).record().epoch()
                && tenures.since(start).noneMatch(state -> state.record().epoch() == record.epoch());
    }

    private void noteRetry(Case of, CellState now) {
        CellState refused = of.refusedIn;
        if (refused != null
                && now.cell() == refused.cell()
                && !now.record().equals(refused.record())
                && now.receipts().horizon() >= refused.receipts().nextStamp()) {
            world.reach("key: a refusal was retried under the horizon, in a later epoch");
        }
        CellState then = of.effectIn;
        if (then == null) {
            return;
        }
        if (now.cell() != then.cell()) {
            world.reach("key: retried after a re-creation");
        } else if (now.deleted()) {
            world.reach("key: retried after a deletion");
        } else if (now.generation() > then.generation()) {
            world.reach("key: retried after a swap");
        } else if (now.receipts().horizon() >= then.receipts().nextStamp()) {
            world.reach("key: retried under the horizon");
        }
    }

    private void granted(Case of, Result result) {
        world.reach("key: granted");
        Violation.unless(
                result.equals(of.effect),
                "a grant is not the key's first: %s got %s, not %s",
                of.request,
                result,
                of.effect);
    }

    private void refused(Case of, Object answer, Enum<?> reason) {
        world.reach("key: refused, " + reason);
        Violation.unless(
                of.effect == null,
                "a key that took effect was refused: %s got %s, after %s",
                of.request,
                answer,
                of.effect);
        of.refusal = answer;
    }
}
