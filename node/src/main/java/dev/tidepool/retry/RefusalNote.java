package dev.tidepool.retry;

import dev.tidepool.cell.Result;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.env.Role;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Canvass;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The first refusal of a key that a member heard of. It keeps no other, so at most one gets a majority.
 *
 * @param refusal null if the member, or the last holder of its seat, may have had one and lost it
 */
record RefusalNote(@Nullable Result refusal) implements Writable {
    static final Method<Offer, RefusalNote> METHOD = new Method<>(
                    116, "key.refusal", Offer::read, in -> new RefusalNote(in.optional(RefusalNote::readRefusal)))
            .openTo(Role.SERVER);

    private static final long GRACE_NS = Scheduler.SECOND / 2;

    static final RefusalNote LOST = new RefusalNote(null);

    /** One try's refusal, and whose key it has. */
    record Offer(long cell, String server, long id, long stamp, Result refusal) implements Writable {
        private static Offer read(WireReader in) {
            return new Offer(in.int64(), in.text(), in.int64(), in.varint(), readRefusal(in));
        }

        @Override
        public void write(WireWriter out) {
            writeRefusal(out.int64(cell).text(server).int64(id).varint(stamp), refusal);
        }

        /**
         * {@code done} hears the note of a majority, {@link #LOST} if none has one, or null if too few answered.
         * Members of 0.5.0 keep no notes, and must not cost a deposed server its answer, so they agree to any.
         */
        void putTo(
                Rpc rpc,
                List<Integer> members,
                Priority priority,
                long timeoutNs,
                Consumer<@Nullable RefusalNote> done) {
            new Canvass<>(rpc, METHOD, priority, this, new RefusalNote(refusal))
                    .withGrace(GRACE_NS)
                    .start(
                            members,
                            timeoutNs,
                            notes -> winner(notes) != null,
                            notes -> done.accept(
                                    notes == null ? null : Objects.requireNonNullElse(winner(notes), LOST)));
        }
    }

    private static @Nullable RefusalNote winner(List<RefusalNote> notes) {
        RefusalNote leader = notes.stream()
                .filter(note -> note.refusal != null)
                .max(Comparator.comparingInt(note -> Collections.frequency(notes, note)))
                .orElse(null);
        int support = leader == null ? 0 : Collections.frequency(notes, leader);
        return support >= Seat.MAJORITY ? leader : notes.size() - support >= Seat.MAJORITY ? LOST : null;
    }

    private static Result readRefusal(WireReader in) {
        return new Result(Verdict.REFUSED, VolumeRecord.read(in), in.list(WireReader::bytes));
    }

    private static void writeRefusal(WireWriter out, Result refusal) {
        out.value(refusal.record()).list(refusal.values(), WireWriter::bytes);
    }

    @Override
    public void write(WireWriter out) {
        out.optional(refusal, RefusalNote::writeRefusal);
    }
}
