package dev.tidepool.placement;

import dev.tidepool.cell.Seat;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;

/** Judges where a cell's members are, by their labels alone. */
public final class Flaws {
    private final boolean severalRacks;
    private final boolean severalZones;

    /** What can be wrong with a cell's place. The order is sent. */
    public enum Flaw {
        MACHINE("would stop with one machine"),
        RACK("would stop with one rack"),
        ZONE("would stop with one zone"),
        FAR("have no majority in their copies' zones");

        /** What is said of such cells. */
        public final String words;

        Flaw(String words) {
            this.words = words;
        }
    }

    public Flaws(List<NodeInfo> fleet) {
        severalRacks = fleet.stream().map(NodeInfo::site).distinct().limit(2).count() > 1;
        severalZones = fleet.stream()
                        .map(node -> zoneOf(node.site()))
                        .distinct()
                        .limit(2)
                        .count()
                > 1;
    }

    /**
     * A rack or zone may hold a majority if it also holds every copy or every node, as nothing would be left to fail over.
     *
     * @param copies their sites, as far as known
     */
    public Set<Flaw> of(List<NodeInfo> members, List<Site> copies) {
        var flaws = EnumSet.noneOf(Flaw.class);
        List<String> zones = copies.stream().map(Flaws::zoneOf).toList();
        if (hasMajorityApart(members, NodeInfo::machine, List.of())) {
            flaws.add(Flaw.MACHINE);
        }
        if (severalRacks && hasMajorityApart(members, NodeInfo::site, copies)) {
            flaws.add(Flaw.RACK);
        }
        if (severalZones && hasMajorityApart(members, node -> zoneOf(node.site()), zones)) {
            flaws.add(Flaw.ZONE);
        }
        long near = members.stream()
                .filter(node -> zones.contains(zoneOf(node.site())))
                .count();
        // A cell with one copy keeps the shape that it had for two, until the next attach.
        if (!copies.isEmpty() && near < (copies.size() == 1 ? 1 : Seat.MAJORITY)) {
            flaws.add(Flaw.FAR);
        }
        return flaws;
    }

    /** As in {@link Fleet}, case makes no other zone. */
    private static String zoneOf(Site site) {
        return site.zone().toLowerCase(Locale.ROOT);
    }

    private static boolean hasMajorityApart(List<NodeInfo> members, Function<NodeInfo, ?> label, List<?> copies) {
        for (int first = 0; first + Seat.MAJORITY <= members.size(); first++) {
            Object place = label.apply(members.get(first));
            int seats = 0;
            for (NodeInfo member : members) {
                seats += place.equals(label.apply(member)) ? 1 : 0;
            }
            if (seats >= Seat.MAJORITY) {
                return copies.isEmpty() || !copies.stream().allMatch(place::equals);
            }
        }
        return false;
    }
}
