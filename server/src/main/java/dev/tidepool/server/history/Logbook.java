package dev.tidepool.server.history;

import dev.tidepool.cell.RecordNote;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Asker;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Timeouts;
import dev.tidepool.limits.Resource;
import dev.tidepool.limits.Shortage;
import dev.tidepool.member.ChangeNotes;
import dev.tidepool.node.Node;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.WaveGauge;
import dev.tidepool.server.history.LogQuery.Log;
import dev.tidepool.transport.Daemons;
import dev.tidepool.transport.EventLoop;
import dev.tidepool.transport.system.HeldFolder;
import dev.tidepool.volumes.Remark;
import dev.tidepool.volumes.SlowPromotes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and serves a node's logs. It belongs to the node's loop, and leaves all text and files to a thread of its own. */
public final class Logbook implements AutoCloseable {
    /** So many actions may wait. */
    private static final int MAX_ACTIONS = 16_384;

    /** One look takes no more notes, which is about a millisecond of the loop. */
    private static final int NOTES_AT_ONCE = 2_048;

    /** A storm's notes wait for its end, unless there are more than these. A node keeps at least four times as many. */
    private static final int LONG_BACKLOG = 8_192;

    /** Reports that may wait for a stalled disk. Further ones are dropped, and counted. */
    private static final int MAX_JOBS = 256;

    /** Behind so many jobs, queries are refused and notes stay where they are. */
    private static final int BUSY_JOBS = 2;

    private static final Logger LOG = LoggerFactory.getLogger(Logbook.class);

    private final Node node;
    private final EventLoop loop;
    private final LogFolder folder;
    private final ThreadPoolExecutor thread;
    private final List<RemarkLine> actions = new ArrayList<>();
    private final ChangeNotes notes;
    private long nextNote;
    private long droppedJobs;
    private long dropsTold;

    /** Only on the thread. */
    private boolean failing;

    public Logbook(Node node, EventLoop loop, Path dataDir) {
        this.node = node;
        this.loop = loop;
        folder = new LogFolder(dataDir.resolve("history"));
        thread = new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_JOBS),
                Daemons.named("history"),
                (job, full) -> droppedJobs++);
        notes = node.replicas().changes();
        node.onSlowPromote(new SlowPromotes(
                node.rpc(),
                node.roster().view()::node,
                LOG::info,
                remarks -> write(Log.SLOW, "node " + node.roster().self().name(), remarks)));
        node.dispatcher().serve(LogQuery.METHOD, this::answer);
        node.dispatcher().serve(Remark.SLOW_PROMOTES, (remarks, responder) -> {
            write(Log.SLOW, nameOf(Asker.of(responder)), remarks.all());
            responder.answer(Nothing.NOTHING);
        });
        node.dispatcher().serve(Remark.ACTION, (action, responder) -> {
            writeAction("the command line at " + responder.clientHost(), action);
            responder.answer(Nothing.NOTHING);
        });
        loop.after(Pauses.BACKGROUND_GATHER_NS, this::look);
    }

    public void writeAction(String caller, Remark action) {
        LOG.info("Action of {}: {}", caller, action.text());
        if (actions.size() < MAX_ACTIONS) {
            actions.add(lineOf(caller, action, Instant.now()));
        } else {
            droppedJobs++;
        }
        if (thread.getQueue().isEmpty()) {
            writeActions();
        }
    }

    /** One job takes all that have gathered, as a {@code promote-all} ends thousands at once. */
    private void writeActions() {
        if (!actions.isEmpty()) {
            append(Log.ACTIONS, List.copyOf(actions).stream().map(RemarkLine::format));
            actions.clear();
        }
    }

    private void write(Log log, String caller, List<Remark> remarks) {
        Instant now = Instant.now();
        append(log, remarks.stream().map(each -> lineOf(caller, each, now).format()));
    }

    private static RemarkLine lineOf(String caller, Remark remark, Instant now) {
        return new RemarkLine(
                LogQuery.time(now.minusMillis(remark.ageMs())),
                remark.volume(),
                Long.toHexString(remark.id()),
                remark.tookMs(),
                caller,
                remark.text());
    }

    /** Notes wait while failovers need the cores, or the rest of the disk. */
    private void look() {
        Shortage shortage = node.limits().shortage();
        boolean full = shortage != null
                && shortage.resource() == Resource.DISK
                && node.limits().refusesGrowth();
        WaveGauge waves = node.dispatcher().waves();
        boolean isTime = waves.stormLeftNs() == 0 || (notes.end() - nextNote > LONG_BACKLOG && !waves.isAtCrest());
        if (!full && !isBusy() && isTime) {
            writeNotes(NOTES_AT_ONCE);
        }
        if (!isBusy()) {
            writeActions();
        }
        if (droppedJobs > dropsTold) {
            LOG.warn(
                    "Entries left out of the history, which could not be written in time: {}", droppedJobs - dropsTold);
            dropsTold = droppedJobs;
        }
        boolean hurries = waves.isAtCrest() || (isTime && notes.end() - nextNote > NOTES_AT_ONCE);
        loop.after(hurries ? Pauses.GATHER_NS : Pauses.BACKGROUND_GATHER_NS, this::look);
    }

    public void writeNotes() {
        writeNotes(Integer.MAX_VALUE);
    }

    private void writeNotes(int most) {
        Instant zero = Instant.now().minusMillis(notes.nowMs());
        var callers = new HashMap<Asker, String>();
        var taken = new ArrayList<Map.Entry<RecordNote, String>>();
        droppedJobs += Math.max(0, notes.first() - nextNote);
        nextNote = notes.visit(
                nextNote,
                (note, asker) -> taken.size() < most
                        && taken.add(
                                Map.entry(note, asker == null ? "" : callers.computeIfAbsent(asker, this::nameOf))));
        if (!taken.isEmpty()) {
            append(
                    Log.CHANGES,
                    taken.stream()
                            .filter(each -> each.getKey().kind() != RecordNote.Kind.CLAIM)
                            .map(each ->
                                    lineOf(each.getKey(), zero, each.getValue()).format()));
        }
    }

    private static ChangeLine lineOf(RecordNote note, Instant zero, String caller) {
        VolumeRecord record = note.record() == null ? new VolumeRecord(0, "", null) : note.record();
        return new ChangeLine(
                LogQuery.time(zero.plusMillis(note.atMs())),
                note.volume(),
                note.decided(),
                note.kind().name().toLowerCase(Locale.ROOT),
                record.epoch(),
                record.primary(),
                Objects.toString(record.secondary(), ""),
                note.cell(),
                note.slot(),
                caller);
    }

    private String nameOf(Asker asker) {
        return asker.equals(Asker.NODE) ? "a node" : node.access().nameOf(asker.claims(), asker.host());
    }

    private void append(Log log, Stream<String> lines) {
        thread.execute(() -> {
            try {
                folder.append(log, lines.toList());
                failing = false;
            } catch (IOException failure) {
                if (!failing) {
                    LOG.warn(
                            "The history cannot be written, and will have a gap: {}",
                            HeldFolder.withNames(failure.toString()));
                }
                failing = true;
            }
        });
    }

    /** A node that cannot tell says nothing, and its asker says that it is missing. */
    private void answer(LogQuery query, Responder<LogQuery.Lines> responder) {
        if (isBusy()) {
            return;
        }
        writeNotes();
        writeActions();
        thread.execute(() -> {
            try {
                var lines = new LogQuery.Lines(folder.find(query));
                loop.execute(() -> responder.answer(lines));
            } catch (IOException | RejectedExecutionException failure) {
                LOG.warn("The history could not be read out: {}", HeldFolder.withNames(failure.toString()));
            }
        });
    }

    private boolean isBusy() {
        return thread.getQueue().size() > BUSY_JOBS;
    }

    /** Gives what was handed over a moment to be written. Call it once the loop has ended. */
    @Override
    public void close() {
        writeActions();
        thread.shutdown();
        try {
            thread.awaitTermination(Timeouts.SHORT_NS, TimeUnit.NANOSECONDS);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
