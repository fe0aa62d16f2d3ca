package dev.tidepool.transport;

import dev.tidepool.env.LongMap;
import dev.tidepool.env.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a caller's UDP port for each node. Switches choose a packet's path by its ports, so where one path drops all
 * packets, so does every repeat. A silent node is therefore sent echoes from a new port, and is asked from there if it
 * answers. The first port is preferred whenever it is answered. Loop thread only. See journal/dead-paths.md.
 *
 * @param <P> a socket
 */
final class PortChoice<P> {
    /** Each costs every turn of the loop a system call. With so many in use, silent nodes are tried from each in turn. */
    private static final int MAX_SPARES = 8;

    private final Scheduler scheduler;
    private final P first;
    private final Supplier<@Nullable P> open;
    private final Consumer<P> close;
    private final LongMap<Way> ways = new LongMap<>();
    private final List<Spare> spares = new ArrayList<>();
    private @Nullable P trial;
    private int trials;

    private final class Spare {
        final P port;
        int users;

        Spare(P port) {
            this.port = port;
        }
    }

    private final class Way {
        @Nullable
        Spare spare;

        boolean awaited;
        boolean tried;
        long dueNs;
    }

    /** {@code open} gives null if the system has no socket to spare. */
    PortChoice(Scheduler scheduler, P first, Supplier<@Nullable P> open, Consumer<P> close) {
        this.scheduler = scheduler;
        this.first = first;
        this.open = open;
        this.close = close;
    }

    P portFor(int node) {
        Way way = spares.isEmpty() ? null : ways.get(node);
        return way == null || way.spare == null ? first : way.spare.port;
    }

    /** Notes a request, and returns the port to send an echo from if one is due. The port in use must send one too. */
    @Nullable
    P asking(int node) {
        Way way = ways.get(node);
        if (way == null) {
            way = new Way();
            ways.put(node, way);
        }
        long nowNs = scheduler.nowNs();
        if (!way.awaited) {
            way.awaited = true;
            way.dueNs = nowNs + TransportTimes.PORT_PATIENCE_NS;
        }
        if (nowNs - way.dueNs < 0) {
            return null;
        }
        way.tried = true;
        way.dueNs = nowNs + TransportTimes.PORT_PATIENCE_NS;
        return trial != null ? trial : beginTrial();
    }

    void answered(int node, P port) {
        Way way = ways.get(node);
        if (way == null) {
            return;
        }
        if (way.tried || (way.spare != null && port.equals(first))) {
            use(way, port);
        }
        way.awaited = false;
        way.tried = false;
    }

    private void use(Way way, P port) {
        if (way.spare != null) {
            way.spare.users--;
        }
        way.spare = null;
        for (Spare spare : spares) {
            if (spare.port.equals(port)) {
                way.spare = spare;
                spare.users++;
            }
        }
    }

    private P beginTrial() {
        P opened = spares.size() < MAX_SPARES ? open.get() : null;
        if (opened != null) {
            spares.add(new Spare(opened));
        }
        int turn = Math.floorMod(trials++, spares.size() + 1);
        trial = opened != null ? opened : turn == 0 ? first : spares.get(turn - 1).port;
        scheduler.after(TransportTimes.PORT_TRIAL_NS, this::endTrial);
        return trial;
    }

    private void endTrial() {
        trial = null;
        for (int i = spares.size() - 1; i >= 0; i--) {
            if (spares.get(i).users == 0) {
                close.accept(spares.remove(i).port);
            }
        }
    }
}
