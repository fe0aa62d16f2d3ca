package dev.tidepool.topology;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/**
 * A Tidepool node.
 *
 * @param machine nodes with one name here are taken to fail together, whatever their racks and zones
 * @param address {@code host:port}
 */
public record NodeInfo(String name, Site site, String machine, String address) implements Writable {
    /** Derived from the name, so that a node starts without asking anyone. Never 0. The roster refuses a clash. */
    public static int idOf(String name) {
        return Math.max(1, (int) (Names.hash(name) >>> 33));
    }

    public int id() {
        return idOf(name);
    }

    public NodeInfo in(Site other) {
        return new NodeInfo(name, other, machine, address);
    }

    /** Such as {@code east/r1, machine m1}. */
    public String labels() {
        return site.fullName() + ", machine " + machine;
    }

    public static NodeInfo read(WireReader in) {
        return new NodeInfo(in.text(), Site.read(in), in.text(), in.text());
    }

    @Override
    public void write(WireWriter out) {
        out.text(name).value(site).text(machine).text(address);
    }
}
