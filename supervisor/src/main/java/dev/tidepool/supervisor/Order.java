package dev.tidepool.supervisor;

import com.fasterxml.jackson.annotation.JsonIgnore;

/** What a driver is told about one copy. docs/drivers.md says what each means. */
sealed interface Order {
    /** Whether this order can lead from the one state to the other. */
    default boolean leads(State from, State to) {
        if (this instanceof Fence || this instanceof Drop) {
            return to.port() == 0 && to.size() >= 0;
        }
        if (to.altered()) {
            return false;
        }
        if (this instanceof Create create) {
            return to.port() == 0 && to.size() == create.size();
        }
        boolean opens = this instanceof Serve || this instanceof Receive;
        boolean mirrors = this instanceof Mirror || from.mirror() != Mirroring.NONE;
        boolean fills = this instanceof Fill || (from.spare() != Mirroring.NONE && !(this instanceof Abandon));
        return to.size() == from.size()
                && fills == (to.spare() != Mirroring.NONE)
                && (opens ? to.port() > 0 && to.port() <= 0xFFFF : to.port() == from.port())
                && mirrors == (to.mirror() != Mirroring.NONE);
    }

    record Fence(boolean drain) implements Order {}

    record Create(long size) implements Order {}

    /** With {@code paired}, the gates hold each read for the mirror's word. The driver is not told. */
    record Serve(String key, @JsonIgnore boolean paired) implements Order {}

    record Receive(String key) implements Order {}

    record Mirror(String host, int port, String key, boolean copy) implements Order {}

    record Fill(String host, int port, String key) implements Order {}

    record Abandon() implements Order {}

    record Renew(@JsonIgnore boolean paired) implements Order {}

    record Accept() implements Order {}

    record Drop() implements Order {}

    /** How far a primary's mirroring is. */
    enum Mirroring {
        NONE,
        COPYING,
        SYNCED,
        BROKEN
    }

    /**
     * The state of the copy after an order.
     *
     * @param size in bytes, or 0 if there are no blocks
     * @param port on which it serves or receives, or 0
     * @param changes differs from the last one if blocks were written between. It is 0 if the driver does not say
     * @param altered whether another program has cut or replaced the blocks
     * @param cached whether every write goes through the page cache of a raw image, so that a gate may read from there
     */
    record State(
            long size, int port, Mirroring mirror, Mirroring spare, long changes, boolean altered, boolean cached) {
        static State fenced(long size) {
            return new State(size, 0, Mirroring.NONE, Mirroring.NONE, 0, false, false);
        }

        State fenced() {
            return new State(size, 0, Mirroring.NONE, Mirroring.NONE, 0, altered, false);
        }
    }
}
