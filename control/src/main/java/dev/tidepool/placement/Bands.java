package dev.tidepool.placement;

import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Bounds a node's partners. A cell's id gives it a spot on a circle, round which each rack's nodes lie twice in equal
 * arcs. Where the rules leave a choice, the cell takes the nodes at its spot. The arcs are dealt at the founding or at an
 * operator's word, and are kept in the roster, since any change to a ring moves most of its seats. See journal/bands.md.
 *
 * @param rings the ids of each one's nodes, in order
 */
public record Bands(List<List<Integer>> rings) {
    public static final Bands NONE = new Bands(List.of());

    /** A smaller rack has too few nodes to take over from one another within their bands. */
    static final int FEWEST_IN_A_RING = 14;

    /** As many as a setting holds. A larger rack has several rings. */
    private static final int MOST_IN_A_RING = 120;

    private static final int ID_DIGITS = 8;

    /** A machine's nodes get arcs side by side, so that the two nodes at a spot are on different machines. */
    public static Bands dealtTo(Collection<NodeInfo> nodes) {
        var byRack = new LinkedHashMap<Site, List<Integer>>();
        nodes.stream()
                .sorted(Comparator.comparing(NodeInfo::machine).thenComparing(NodeInfo::name))
                .forEach(node -> byRack.computeIfAbsent(node.site(), first -> new ArrayList<>())
                        .add(node.id()));
        var rings = new ArrayList<List<Integer>>();
        for (List<Integer> rack : byRack.values()) {
            int size = rack.size();
            int count = size < FEWEST_IN_A_RING ? 0 : 1 + (size - 1) / MOST_IN_A_RING;
            IntStream.range(0, count).forEach(i -> rings.add(rack.subList(i * size / count, (i + 1) * size / count)));
        }
        return new Bands(rings);
    }

    /** To the nodes that may be given seats. */
    public static Bands dealtIn(RosterView roster) {
        return dealtTo(roster.nodes().stream()
                .filter(node -> roster.role(node.id()) == NodeRole.ACTIVE)
                .toList());
    }

    /** The rings end at the first setting that holds none. */
    public static Bands savedIn(RosterView roster) {
        var rings = new ArrayList<List<Integer>>();
        while (true) {
            String ids = roster.setting(RosterView.BAND_PREFIX + rings.size());
            if (ids == null || !ids.matches("([0-9a-f]{8})+")) {
                return new Bands(rings);
            }
            rings.add(IntStream.range(0, ids.length() / ID_DIGITS)
                    .mapToObj(i -> HexFormat.fromHexDigits(ids, i * ID_DIGITS, (i + 1) * ID_DIGITS))
                    .toList());
        }
    }

    /** Only from level 7. Nodes of 0.8.0 would move each cell back. */
    public RosterChange saveBy(RosterChange change) {
        for (int i = 0; i < rings.size(); i++) {
            String ids = rings.get(i).stream().map(HexFormat.of()::toHexDigits).collect(Collectors.joining());
            change.set(RosterView.BAND_PREFIX + i, ids);
        }
        return change.set(RosterView.BAND_PREFIX + rings.size(), "none");
    }

    public int nodes() {
        return rings.stream().mapToInt(List::size).sum();
    }
}
