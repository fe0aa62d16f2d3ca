package dev.tidepool.server.faults;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.node.Node;
import dev.tidepool.store.Table;
import dev.tidepool.transport.Daemons;
import dev.tidepool.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Writes down every change to a node's seats and their standings, so that a test can tell how a cell was lost. */
public final class SeatTrace implements Replicas.Listener {
    private static final int FRAMES_PER_SECOND = 10;

    private final Replicas replicas;
    private final Scheduler scheduler;
    private final Path file;
    private final Executor writer = Executors.newSingleThreadExecutor(Daemons.named("seat-trace"));
    private Set<Long> changed = new HashSet<>();
    private boolean allChanged = true;

    private SeatTrace(Node node, Path file) {
        replicas = node.replicas();
        scheduler = node.rpc().scheduler();
        this.file = file;
    }

    /** Call it on the node's loop. */
    public static void follow(Node node, Path file) {
        var trace = new SeatTrace(node, file);
        node.replicas().listen(trace);
        node.replicas().fills().listen((row, before, after) -> trace.changed.add(row.cell()));
        node.diskCheck().onStandings(() -> trace.allChanged = true);
        trace.writeFrames();
    }

    @Override
    public void learned(Replica before, Replica after) {
        CellState old = before.state();
        CellState state = after.state();
        if (state != null && (old == null || old.generation() != state.generation())) {
            changed.add(state.cell());
        }
    }

    @Override
    public void granted(long cell) {
        changed.add(cell);
    }

    @Override
    public void rejoined(long cell) {
        changed.add(cell);
    }

    @Override
    public void dropped(long cell, Replica before) {
        changed.add(cell);
    }

    /** An empty frame shows that the loop still runs. The time is the machine's, which all its processes share. */
    private void writeFrames() {
        if (allChanged) {
            replicas.scan(Table.REPLICAS, 0, Integer.MAX_VALUE, (cell, row) -> changed.add(cell));
        }
        byte[] frame = new WireWriter()
                .int64(System.nanoTime())
                .list(changed, this::write)
                .toArray();
        allChanged = false;
        changed = new HashSet<>();
        writer.execute(() -> append(frame));
        scheduler.after(Scheduler.SECOND / FRAMES_PER_SECOND, this::writeFrames);
    }

    private void write(WireWriter out, long cell) {
        Replica replica = replicas.get(cell);
        ReplicaRow row = replica == null ? null : replicas.row(cell);
        out.int64(cell).bool(row != null);
        if (replica == null || row == null) {
            return;
        }
        out.varint(row.generation()).list(row.seats(), (to, seat) -> to.int32(seat.hashCode()));
        out.list(replicas.fills().in(row).all(), (to, fill) -> to.int32(fill.node()));
        out.list(replica.grants(), (to, grant) -> {
            Standing standing = grant.is(row.seat()) ? replicas.standing(row) : replicas.standingOfDisk(replica, grant);
            to.int32(new Seat(replicas.node(), grant.incarnation(), grant.serial()).hashCode());
            to.varint(Standing.ALL.indexOf(standing));
        });
    }

    private void append(byte[] frame) {
        try {
            Files.write(file, frame, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
