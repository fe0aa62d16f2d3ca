package dev.tidepool.topology;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** A rack and its zone. Rack names are unique across zones. */
public record Site(String zone, String rack) implements Writable {
    public static Site read(WireReader in) {
        return new Site(in.text(), in.text());
    }

    @Override
    public void write(WireWriter out) {
        out.text(zone).text(rack);
    }
}
