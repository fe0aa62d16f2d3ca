package dev.tidepool.limits;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** The resource that a node is shortest of. */
public record Shortage(Resource resource, Pressure pressure) implements Writable {
    public static Shortage read(WireReader in) {
        return new Shortage(in.oneOf(Resource.ALL), in.oneOf(Pressure.ALL));
    }

    @Override
    public void write(WireWriter out) {
        out.varint(Resource.ALL.indexOf(resource)).varint(Pressure.ALL.indexOf(pressure));
    }

    /** For an operator. */
    @Override
    public String toString() {
        String what = switch (resource) {
            case MEMORY -> "memory";
            case DISK -> "disk space";
            case DESCRIPTORS -> "file descriptors";
        };
        return switch (pressure) {
            case NONE, NEAR -> "low on " + what;
            case FULL -> "short of " + what + ", and refuses growth";
            case EXHAUSTED -> "almost out of " + what + ", and refuses growth";
        };
    }
}
