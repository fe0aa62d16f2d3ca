package dev.tidepool.topology;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** A rack, which is known by its zone and its name. Two zones may each have a rack of one name. */
public record Site(String zone, String rack) implements Writable {
    public static Site read(WireReader in) {
        return new Site(in.text(), in.text());
    }

    /** Such as {@code east/r1}. */
    public String fullName() {
        return zone + "/" + rack;
    }

    /** The rack's own name, unless one of the other racks answers to that too. */
    public String nameAmong(Collection<Site> racks) {
        return racks.stream().anyMatch(other -> other.isCalled(rack) && !other.equals(this)) ? fullName() : rack;
    }

    public boolean isCalled(String name) {
        return name.equals(rack) || (name.endsWith(rack) && name.equals(fullName()));
    }

    /** Written out, since each promote compares racks, and a record's own is quick only under the optimizing compiler. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Site site && rack.equals(site.rack) && zone.equals(site.zone);
    }

    @Override
    public int hashCode() {
        return 31 * zone.hashCode() + rack.hashCode();
    }

    @Override
    public void write(WireWriter out) {
        out.text(zone).text(rack);
    }
}
