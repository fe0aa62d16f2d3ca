package dev.tidepool.sim.callers;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.access.Revocations;
import dev.tidepool.cell.CellState;
import dev.tidepool.env.Claims;
import dev.tidepool.inventory.DirectInventory;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.inventory.ServerChange;
import dev.tidepool.roster.InformedRead;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.sim.check.BarJudge;
import dev.tidepool.sim.world.Wires;
import dev.tidepool.sim.world.World;
import dev.tidepool.topology.Names;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Bars, unbars and revokes servers, which try for copies and epochs before, during and after each command. */
final class Operators {
    private static final long HIDDEN_VOTES_NS = 20 * MS;

    private final Scene scene;
    private final World world;
    private final Agents agents;
    private final Writers writers;
    private @Nullable Eclipse lastEclipse;
    private double eclipseShare;

    /** What a command does in its process. It runs the task when it has ended. */
    private interface Steps {
        void take(Wires.Port process, Runnable ended);
    }

    Operators(Scene scene, Agents agents, Writers writers) {
        this.scene = scene;
        this.agents = agents;
        this.writers = writers;
        world = scene.world;
        eclipseShare = world.pick(List.of(0.0, 0.5, 1.0));
    }

    /** The command may stall or die at any step. */
    void change(Inventory.Change change, String server) {
        run(server, (process, ended) -> {
            world.trace.note("ASK %s %s, at %d", change, server, process.id);
            BarJudge.Call call = scene.bars.open(change, server);
            Consumer<ServerChange> told = result -> {
                call.told(result);
                ended.run();
            };
            DirectInventory inventory = scene.newInventory(process.newRpc());
            if (change == Inventory.Change.BAR) {
                inventory.bar(server, told);
            } else {
                inventory.unbar(server, told);
            }
            if (world.chance(0.2)) {
                scene.stall(process, world.anyScale(10 * MS, SECOND));
            } else if (world.chance(0.1)) {
                world.clock.after(world.anyScale(MS, SECOND), () -> {
                    process.loop.kill();
                    call.died();
                });
            }
        });
    }

    void revoke(String server) {
        run(server, revocationOf(server));
    }

    /** In a storm the server is seldom still the secondary when such a command ends. */
    void revokeSecondaryInCalm(String name) {
        CellState state = scene.tenures.newest(name);
        String server = state.record().secondary();
        if (state.deleted()
                || server == null
                || Names.isStandIn(server)
                || Names.isStandIn(state.record().primary())) {
            return;
        }
        Runnable takeOver = writers.prepareTakeover(name, server);
        Wires.Port process = scene.cluster.newClient();
        var eclipse = new Eclipse(scene, process.id, name);
        revocationOf(server).take(process, () -> {
            world.reach("credential: a revoked secondary asked members that had missed it");
            process.loop.kill();
            eclipse.commandEnded();
            takeOver.run();
        });
        world.runUntil(eclipse::hasEnded, Eclipse.LONGEST_NS);
    }

    /** Takes the steps of {@code credential revoke}, and holds the nodes to what that prints. */
    private Steps revocationOf(String server) {
        return (process, ended) -> {
            world.trace.note("ASK revoke %s, at %d", server, process.id);
            List<Claims> issued = agents.credentialsOf(server);
            Rpc rpc = process.newRpc();
            RosterEditor editor = scene.newEditor(rpc);
            Consumer<@Nullable String> told = doubt -> {
                world.trace.note("TOLD revoke %s: in doubt as %s", server, doubt);
                if (doubt == null || doubt.equals(DirectInventory.NO_ROOM)) {
                    BooleanSupplier holds = doubt == null ? () -> true : scene.cluster::haveAllKeptTheirDisks;
                    issued.forEach(credential -> scene.credentials.revoked(credential, holds));
                    long generation = editor.reader().view().generationOf(server);
                    world.clock.after(world.anyScale(SECOND / 5, 5 * SECOND), () -> agents.issue(server, generation));
                }
                ended.run();
            };
            editor.applyAndReport(Revocations.revoke(List.of(server), world.clock.nowNs() / SECOND), applied -> {
                if (applied.problem() != null || applied.unreached().isEmpty()) {
                    told.accept(applied.problem());
                } else {
                    world.reach("credential: some nodes missed a revocation");
                    scene.newInventory(rpc)
                            .leaveNotices(
                                    scene.cluster.infos,
                                    applied.unreached(),
                                    InformedRead.revocationsOf(
                                            List.of(server), editor.reader().view()),
                                    told);
                }
            });
        };
    }

    /** A command that waits for silent nodes can outlast the storm, and what follows it is the test. */
    void awaitLastEclipse() {
        eclipseShare = 0;
        world.runUntil(this::isLight, Eclipse.LONGEST_NS);
    }

    private boolean isLight() {
        return lastEclipse == null || lastEclipse.hasEnded();
    }

    private void run(String server, Steps steps) {
        Wires.Port process = scene.cluster.newClient();
        // Two at once would leave too few nodes for either command.
        boolean eclipsed = world.chance(eclipseShare) && isLight();
        Eclipse eclipse = eclipsed ? new Eclipse(scene, process.id, world.pick(scene.names)) : null;
        Runnable ended = () -> {
            process.loop.kill();
            if (eclipse != null) {
                eclipse.commandEnded();
            }
            world.atRandomMoments(4, world.anyScale(10 * MS, SECOND), () -> writers.favour(server));
        };
        if (eclipse != null) {
            lastEclipse = eclipse;
            eclipse.hideVotes(world.chance(0.5) ? HIDDEN_VOTES_NS : 0);
        }
        writers.favour(server);
        world.atRandomMoments(
                world.random.nextInt(3), world.anyScale(HIDDEN_VOTES_NS, 5 * SECOND), () -> writers.favour(server));
        world.clock.after(HIDDEN_VOTES_NS, () -> steps.take(process, ended));
    }
}
