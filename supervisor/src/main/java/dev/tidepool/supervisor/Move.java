package dev.tidepool.supervisor;

import dev.tidepool.supervisor.Order.Mirroring;
import org.jspecify.annotations.Nullable;

/**
 * A primary's second link, while its secondary is evacuated or moved. At first that leads to a spare, which is filled and has no
 * rights. Once the two have changed places it leads to the secondary, so that it does not promote before the attach.
 */
final class Move {
    /** Hosts wait for the attach. If it takes longer than this, the secondary may have better luck with a promote. */
    private static final long ATTACH_MS = 8 * Copy.RETRY_MS;

    private final World world;
    private final Store store;
    private final Setbacks setbacks;
    private @Nullable Link link;
    private long heardMs;
    private long nextTryMs;
    private long ends;

    Move(Store store, World world) {
        this.store = store;
        this.world = world;
        setbacks = new Setbacks(world);
    }

    boolean isUnderWay() {
        return link != null || nextTryMs == Long.MAX_VALUE;
    }

    /** Starts the next task. Returns the link to the spare, if that has every block. */
    @Nullable
    Link step(Link secondary, @Nullable String destination) {
        boolean leaves = secondary.evacuated || destination != null;
        if (link != null && !link.sealed) {
            link.vet(world);
        }
        if (link == null) {
            if (leaves) {
                recruit(secondary, destination);
            }
        } else if (link.sealed) {
            end();
        } else if (!leaves || (destination != null && !destination.equals(link.peer)) || link.evacuated) {
            abandon(link);
        } else if (link.broken || store.state.spare() == Mirroring.BROKEN || silentFor(Silence.USUAL.patienceMs())) {
            world.shun(link);
            nextTryMs = store.state.spare() == Mirroring.BROKEN ? setbacks.add(link) : nextTryMs;
            abandon(link);
        } else if (!link.started && link.cleared) {
            link.started = true;
            world.log("the copy on " + secondary.peer + " moves to " + link.peer);
            store.drive(new Order.Fill(world.hostOf(link.peer), link.port, link.key()), () -> {});
        }
        return store.state.spare() == Mirroring.SYNCED ? link : null;
    }

    void retire(Link secondary) {
        link = secondary;
        heardMs = world.nowMs();
        setbacks.clear();
    }

    /** Gives the link to the secondary back, if the spare has taken its place and is not yet attached. */
    @Nullable
    Link callOff() {
        Link secondary = link;
        if (secondary == null || !secondary.peer.equals(store.saved.record().secondary())) {
            return null;
        }
        end();
        return secondary.drained();
    }

    void end() {
        ends++;
        link = null;
    }

    void take(Note.Echo echo) {
        if (link != null && !link.sealed && link.take(echo)) {
            heardMs = Math.max(heardMs, echo.sentMs());
        }
    }

    void beat() {
        if (link != null) {
            world.send(link.peer, link.beat(store, !silentFor(ATTACH_MS), world.nowMs()));
        }
    }

    private void recruit(Link secondary, @Nullable String destination) {
        if (world.nowMs() >= nextTryMs && world.mayMove()) {
            nextTryMs = Long.MAX_VALUE;
            long endsBefore = ends;
            world.recruit(destination, secondary.peer, server -> {
                nextTryMs = world.nowMs() + ATTACH_MS;
                if (server != null && ends == endsBefore) {
                    link = new Link(server, world.draw(), 0);
                    heardMs = world.nowMs();
                }
            });
        }
    }

    private void abandon(Link spare) {
        end();
        if (spare.started) {
            world.log("the move to " + spare.peer + " is given up");
            store.drive(new Order.Abandon(), () -> {});
        }
    }

    private boolean silentFor(long ms) {
        return world.nowMs() - heardMs >= ms;
    }
}
