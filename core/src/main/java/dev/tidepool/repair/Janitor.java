package dev.tidepool.repair;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Priority;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Frees what is no longer needed. Time only decides when to ask: a row goes on proof, never on silence. */
final class Janitor {
    private static final long CATALOG_NS = 5 * Scheduler.SECOND;

    private final Replicas replicas;
    private final Steps steps;
    private final Mender mender;
    private final Agenda agenda;
    private final CatalogClient catalog;

    Janitor(Replicas replicas, Steps steps, Mender mender, Agenda agenda, CatalogClient catalog) {
        this.replicas = replicas;
        this.steps = steps;
        this.mender = mender;
        this.agenda = agenda;
        this.catalog = catalog;
    }

    /** Finds out what became of an offered seat, and if its swap was abandoned, has it decided. */
    boolean followUp(Replica replica, CellState state, Runnable done) {
        if (replica.seat(replicas.node()) != null) {
            return false;
        }
        agenda.add(Chore.RETIRE, state.cell());
        if (!replica.hasOpenOffer()) {
            return false;
        }
        steps.read(state, newest -> {
            Replica now = replicas.get(state.cell());
            if (newest == null) {
                done.run(); // Retiring asks again.
            } else if (now != null && now.hasOpenOffer() && now.seat(replicas.node()) == null) {
                mender.fence(newest, done);
            } else {
                mender.publish(newest, published -> {}); // Its driver may have died before it could.
                done.run();
            }
        });
        return true;
    }

    /** Drops a cell that the catalog will never name again, or a pointer that nobody needs. */
    boolean retire(CellState state, Runnable done) {
        if (state.isSystem()) {
            return retirePointer(state.cell(), done);
        }
        catalog.settle(state, Priority.BACKGROUND, CATALOG_NS, fate -> {
            switch (fate) {
                case DISOWNED -> replicas.drop(state.cell());
                case RIVALLED -> {
                    retireIfRivalAnswers(state, done);
                    return;
                }
                case UNKNOWN -> agenda.add(Chore.RETIRE, state.cell());
                case NAMED -> {
                    if (retirePointer(state.cell(), done)) {
                        return;
                    }
                }
            }
            done.run();
        });
        return true;
    }

    /**
     * A recovery seals a cell before it builds the replacement, and may claim the name any time later. So only a rival
     * that still answers shows that this cell is nobody's replacement. A sealed cell, too, stays until its own answers.
     */
    private void retireIfRivalAnswers(CellState state, Runnable done) {
        Consumer<@Nullable CellState> judge = rival -> {
            if (rival == null) {
                agenda.add(Chore.RETIRE, state.cell());
            } else {
                replicas.drop(state.cell());
            }
            done.run();
        };
        catalog.lookUp(List.of(state.name()), true, Priority.BACKGROUND, CATALOG_NS, reply -> {
            Entries entries = reply.answer();
            Location named = entries == null ? null : entries.first().location();
            if (named == null || named.cell() == state.cell()) {
                judge.accept(null);
            } else {
                steps.read(new Route(state.name(), named, null), judge);
            }
        });
    }

    /** A former member's state may be the only copy of a swap, and the only way from a stale location to the cell. */
    private boolean retirePointer(long cell, Runnable done) {
        Replica replica = replicas.get(cell);
        CellState state = replica == null ? null : replica.state();
        if (replica == null || state == null || replica.seat(replicas.node()) != null) {
            return false;
        }
        agenda.add(replica.hasOpenOffer() ? Chore.FOLLOW_UP : Chore.RETIRE, cell); // In case any step fails.
        steps.read(state, newest -> {
            if (newest == null) {
                done.run();
                return;
            }
            steps.install(newest, newest.membership().nodes(), (node, holding) -> {}, synced -> {
                if (synced) {
                    mender.publish(newest, published -> dropIf(published, newest));
                }
                done.run();
            });
        });
        return true;
    }

    private void dropIf(boolean published, CellState secured) {
        Replica replica = replicas.get(secured.cell());
        CellState state = replica == null ? null : replica.state();
        if (published
                && replica != null
                && state != null
                && replica.grants().isEmpty()
                && state.generation() <= secured.generation()) {
            replicas.drop(secured.cell());
            agenda.remove(Chore.RETIRE, secured.cell());
        }
    }
}
