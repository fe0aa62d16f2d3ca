package dev.tidepool.inspect;

import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A part of the fleet that might be stopped. A rack or zone takes its storage servers with it. */
public record Scope(Level level, String name) implements Writable {
    private static final List<Level> LEVELS = List.of(Level.values());

    /** What the name is the name of. */
    public enum Level {
        NODE,
        MACHINE,
        RACK,
        ZONE,
        /** A storage server. */
        SERVER
    }

    /** Reads the likes of {@code rack:r7} or {@code rack:east/r7}. Throws {@link IllegalArgumentException} for anything else. */
    public static Scope parse(String text) {
        for (Level level : LEVELS) {
            String prefix = new Scope(level, "").toString();
            if (text.startsWith(prefix) && text.length() > prefix.length()) {
                return new Scope(level, text.substring(prefix.length()));
            }
        }
        throw new IllegalArgumentException(
                "'" + text + "' is not node:NAME, machine:NAME, rack:NAME, rack:ZONE/NAME, zone:NAME or server:NAME");
    }

    public boolean covers(NodeInfo node) {
        return switch (level) {
            case NODE -> node.name().equals(name);
            case MACHINE -> node.machine().equals(name);
            case RACK, ZONE -> covers(node.site());
            case SERVER -> false;
        };
    }

    public boolean covers(String server, @Nullable Site site) {
        return level == Level.SERVER ? server.equals(name) : site != null && covers(site);
    }

    public boolean covers(Site site) {
        return (level == Level.RACK && site.isCalled(name))
                || (level == Level.ZONE && site.zone().equals(name));
    }

    boolean mayCoverServers() {
        return level != Level.NODE && level != Level.MACHINE;
    }

    /** Whether it holds any node or storage server. A mistyped name must not pass for one that is safe to stop. */
    public boolean existsIn(RosterView roster) {
        if (level == Level.SERVER) {
            return roster.server(name) != null;
        }
        return roster.nodes().stream().anyMatch(this::covers)
                || roster.racks().stream().anyMatch(this::covers);
    }

    static Scope read(WireReader in) {
        return new Scope(in.oneOf(LEVELS), in.text());
    }

    @Override
    public void write(WireWriter out) {
        out.varint(LEVELS.indexOf(level)).text(name);
    }

    @Override
    public String toString() {
        return level.name().toLowerCase(Locale.ROOT) + ":" + name;
    }
}
