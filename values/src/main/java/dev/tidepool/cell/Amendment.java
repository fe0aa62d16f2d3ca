package dev.tidepool.cell;

import dev.tidepool.env.Invariant;
import dev.tidepool.topology.Names;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** A change to one name's {@link CatalogEntry}. Each may be applied late or twice without harm. */
public sealed interface Amendment extends Writable {
    String name();

    CatalogEntry applyTo(CatalogEntry entry);

    static Amendment read(WireReader in) {
        int code = in.int8();
        String name = Names.check("volume", in.text());
        return switch (code) {
            case Claim.CODE -> new Claim(name, in.varint(), in.varint(), Location.read(in));
            case Move.CODE -> new Move(name, Location.read(in));
            case Bury.CODE -> new Bury(name, in.int64(), in.varint(), in.varint());
            case Disown.CODE -> new Disown(name, in.int64());
            case Fence.CODE, Fence.CODE_AT_LEVEL_4 -> new Fence(name, in.varint(), code != Fence.CODE);
            case Replace.CODE -> new Replace(name, in.int64(), Location.read(in));
            case Dismiss.CODE -> new Dismiss(name, in.int64());
            case BeginEra.CODE -> new BeginEra(name, in.varint());
            default -> throw new MalformedException("unknown amendment " + code);
        };
    }

    /**
     * Gives a free name to a new cell.
     *
     * @param seenVersion of the entry, as read before the cell's id was drawn
     */
    record Claim(String name, long seenVersion, long firstEpoch, Location location) implements Amendment {
        static final int CODE = 1;

        @Override
        public CatalogEntry applyTo(CatalogEntry entry) {
            return entry.location() == null && entry.version() == seenVersion && entry.epoch() < firstEpoch
                    ? CatalogEntry.naming(location, seenVersion + 1, firstEpoch)
                    : entry;
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).text(name).varint(seenVersion).varint(firstEpoch).value(location);
        }
    }

    /** Hands a sealed cell's name to its successor. The entry does not grow, so a full shard takes it. */
    record Replace(String name, long sealed, Location location) implements Amendment {
        static final int CODE = 6;

        /** A shard's member proposes no other. One that was voted for must still apply as it does at level 4. */
        public boolean keepsIdentity() {
            return VolumeIdentity.isSame(sealed, location.cell());
        }

        @Override
        public CatalogEntry applyTo(CatalogEntry entry) {
            return entry.names(sealed) ? CatalogEntry.naming(location, entry.version(), entry.epoch()) : entry;
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).text(name).int64(sealed).value(location);
        }
    }

    /** Records a later location of the named cell. */
    record Move(String name, Location location) implements Amendment {
        static final int CODE = 2;

        /** Whether the entry names this cell, at an earlier location. */
        public boolean isNewsTo(CatalogEntry entry) {
            Location known = entry.location();
            return known != null && known.cell() == location.cell() && known.generation() < location.generation();
        }

        @Override
        public CatalogEntry applyTo(CatalogEntry entry) {
            return isNewsTo(entry) ? CatalogEntry.naming(location, entry.version(), entry.epoch()) : entry;
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).text(name).value(location);
        }
    }

    /** Frees the name of a cell that has decided its own deletion. */
    record Bury(String name, long cell, long lastEpoch, long horizon) implements Amendment {
        static final int CODE = 3;

        public static Bury of(CellState deleted) {
            Invariant.check(deleted.deleted(), "only a deleted cell can be buried");
            long horizon = deleted.receipts().nextStamp() - 1;
            return new Bury(deleted.name(), deleted.cell(), deleted.record().epoch(), horizon);
        }

        @Override
        public CatalogEntry applyTo(CatalogEntry entry) {
            if (entry.names(cell)) {
                return new CatalogEntry(entry.version(), lastEpoch, cell, horizon, null);
            }
            // A cell below the floor can claim nothing, so its clean-up need not list its name again.
            return entry.isFolded() && lastEpoch <= entry.epoch() ? entry : new Disown(name, cell).applyTo(entry);
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).text(name).int64(cell).varint(lastEpoch).varint(horizon);
        }
    }

    /** Makes sure that a cell which does not have the name now never gets it. It uses up no epoch. */
    record Disown(String name, long cell) implements Amendment {
        static final int CODE = 4;

        @Override
        public CatalogEntry applyTo(CatalogEntry entry) {
            return entry.location() != null || entry.cell() == cell
                    ? entry
                    : new CatalogEntry(entry.version() + 1, entry.epoch(), entry.cell(), entry.horizon(), null);
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).text(name).int64(cell);
        }
    }

    /** A {@link Disown} whose entry is merged with those of other unused names, so it cannot fill a shard. */
    record Dismiss(String name, long cell) implements Amendment {
        static final int CODE = 7;

        @Override
        public CatalogEntry applyTo(CatalogEntry entry) {
            return new Disown(name, cell).applyTo(entry);
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).text(name).int64(cell);
        }
    }

    /**
     * Keeps every later volume of a free name from applying commands up to this stamp.
     *
     * @param atLevel4 whether refused creations are kept apart from other {@link UnusedNames}. Members propose only
     *     that form, but a stored vote may have the other
     */
    record Fence(String name, long horizon, boolean atLevel4) implements Amendment {
        static final int CODE = 5;
        static final int CODE_AT_LEVEL_4 = 8;

        public Fence(String name, long horizon) {
            this(name, horizon, false);
        }

        @Override
        public CatalogEntry applyTo(CatalogEntry entry) {
            return entry.location() != null || entry.horizon() >= horizon
                    ? entry
                    : new CatalogEntry(entry.version() + 1, entry.epoch(), entry.cell(), horizon, null);
        }

        @Override
        public void write(WireWriter out) {
            out.int8(atLevel4 ? CODE_AT_LEVEL_4 : CODE).text(name).varint(horizon);
        }
    }

    /** Raises the {@link ShardEra} of the name's shard, and leaves the name as it is. */
    record BeginEra(String name, long firstEpoch) implements Amendment {
        static final int CODE = 9;

        @Override
        public CatalogEntry applyTo(CatalogEntry entry) {
            return entry;
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).text(name).varint(firstEpoch);
        }
    }
}
