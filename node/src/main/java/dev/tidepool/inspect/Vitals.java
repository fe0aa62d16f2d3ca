package dev.tidepool.inspect;

import dev.tidepool.consensus.Standing;
import dev.tidepool.health.Presence;
import dev.tidepool.repair.Census;
import dev.tidepool.volumes.Waits;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import dev.tidepool.witness.DiskCheck.Finding;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node says of itself.
 *
 * @param diskFault why it can save nothing just now, or null
 * @param cutOff whether it cannot reach most of the cluster
 * @param facts where all that is new goes, since the encoding of the rest cannot change
 */
public record Vitals(
        int node,
        int incarnation,
        @Nullable String diskFault,
        boolean cutOff,
        List<OldSeats> oldSeats,
        Census census,
        Waits recentWaits,
        Facts facts)
        implements Writable {
    public long suspectSeats() {
        return oldSeats.stream()
                .filter(seats -> Presence.of(seats.standing()).isUnproven())
                .mapToLong(OldSeats::count)
                .sum();
    }

    /** A doubt lasts as long as the seats that it concerns: it can outlive a start, and ends when they rejoin or are renewed. */
    public Finding disk() {
        String found = facts.text(Fact.DISK);
        if (found != null && (found.equals(Finding.ASKING.name()) || found.equals(Finding.OLD.name()))) {
            return Finding.valueOf(found);
        }
        Standing worst = oldSeats.stream()
                .map(OldSeats::standing)
                .filter(standing -> standing != Standing.VOID)
                .reduce(Standing.CURRENT, Standing::orWorse);
        return Finding.of(worst);
    }

    /** Whether a drain can move seats to it. */
    public boolean hasRoom() {
        return diskFault == null && facts.number(Fact.FULL, 0) == 0;
    }

    int grantsSeatsIn() {
        return (int) facts.number(Fact.INCARNATION, incarnation);
    }

    Vitals with(Fact fact, Object value) {
        return new Vitals(node, incarnation, diskFault, cutOff, oldSeats, census, recentWaits, facts.with(fact, value));
    }

    static Vitals read(WireReader in) {
        return new Vitals(
                in.int32(),
                in.int32(),
                in.optional(WireReader::text),
                in.bool(),
                in.list(OldSeats::read),
                Census.read(in),
                Waits.read(in),
                Facts.read(in));
    }

    @Override
    public void write(WireWriter out) {
        out.int32(node).int32(incarnation).optional(diskFault, WireWriter::text).bool(cutOff);
        out.list(oldSeats).value(census).value(recentWaits).value(facts);
    }
}
