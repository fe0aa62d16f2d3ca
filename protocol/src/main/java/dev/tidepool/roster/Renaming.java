package dev.tidepool.roster;

import dev.tidepool.topology.Names;
import dev.tidepool.topology.Site;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A new name for a rack, or with empty racks for a zone. It is one setting, through which all labels are read. So nodes and
 * servers change at once, and files that have the old name stay right.
 *
 * @param merges whether another place had the new name already
 */
public record Renaming(Site from, Site to, boolean merges) {
    static final String PREFIX = "renamed.";

    public static Renaming ofZone(String from, String to) {
        return new Renaming(new Site(from, ""), new Site(Names.check("zone", to), ""), false);
    }

    public static Renaming ofRack(Site from, String to) {
        return new Renaming(from, new Site(from.zone(), Names.check("rack", to)), false);
    }

    public Renaming asMerge() {
        return new Renaming(from, to, true);
    }

    public Site apply(Site site) {
        if (from.rack().isEmpty() && site.zone().equals(from.zone())) {
            return new Site(to.zone(), site.rack());
        }
        return site.equals(from) ? to : site;
    }

    /** The rack under its zone's earlier name. A merged zone had two. */
    Site inFormerZone(Site site) {
        return from.rack().isEmpty() && !merges && leadsTo(site) ? new Site(from.zone(), site.rack()) : site;
    }

    /** Whether the rack has the new name already. */
    public boolean leadsTo(Site site) {
        return to.rack().isEmpty() ? site.zone().equals(to.zone()) : site.equals(to);
    }

    /** Renamings apply in the order of their settings' names. Two that are made at once share a number. */
    public RosterChange after(RosterView roster) {
        String text = String.join("\n", from.zone(), from.rack(), to.zone(), to.rack(), Boolean.toString(merges));
        String name = String.format(Locale.ROOT, "%s%06d.%x", PREFIX, roster.renamings.size(), Names.hash(text));
        return new RosterChange().set(name, text);
    }

    static @Nullable Renaming parse(String text) {
        String[] names = text.split("\n", -1);
        return names.length == 5
                ? new Renaming(
                        new Site(names[0], names[1]), new Site(names[2], names[3]), Boolean.parseBoolean(names[4]))
                : null;
    }
}
