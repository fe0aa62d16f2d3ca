package dev.tidepool.cli.kernel;

import java.util.List;
import java.util.Set;

/**
 * A network fault, as nftables rules. A cell has 7 of the 9 nodes, so a server that can talk with 6 nodes reaches a
 * majority of every cell, and one that can talk with 3 reaches none. Every cut leaves each server on one of those sides.
 *
 * @param hook {@code input} loses a packet in silence; on {@code output} the sender's system call fails
 * @param stranded the servers that reach no majority
 */
record Cut(String name, String hook, Set<String> stranded, List<String> rules) {
    private static final String NODES = "{ 127.1.1.0/24, 127.2.1.0/24, 127.3.1.0/24 }";

    private static final List<String> BARE_MAJORITIES = List.of(
            "ip saddr " + NODES + " ip daddr " + NODES + " counter drop",
            "ip saddr 127.1.2.0/24 ip daddr 127.2.1.0/24 counter drop",
            "ip saddr 127.3.1.0/24 ip daddr 127.2.2.0/24 counter drop",
            "ip saddr 127.3.2.0/24 ip daddr 127.1.1.0/24 counter drop");

    static final List<Cut> ALL = List.of(
            new Cut("a rack is cut off", "input", serversOf(1), List.of(outOf(1, "drop"), into(1, "drop"))),
            new Cut("a rack is heard, and hears nothing", "input", serversOf(2), List.of(into(2, "drop"))),
            new Cut("a rack hears, and its sends fail", "output", serversOf(3), List.of(outOf(3, "drop"))),
            new Cut("a rack's packets are rejected", "input", serversOf(1), List.of(outOf(1, "reject"))),
            new Cut(
                    "two racks lose only each other",
                    "input",
                    Set.of(),
                    List.of(
                            "ip saddr 127.1.0.0/16 ip daddr 127.2.0.0/16 counter drop",
                            "ip saddr 127.2.0.0/16 ip daddr 127.1.0.0/16 counter drop")),
            new Cut(
                    "a quarter of all packets are lost",
                    "input",
                    Set.of(),
                    List.of("numgen random mod 4 0 counter drop")),
            new Cut("no node reaches another, and each server misses a rack", "input", Set.of(), BARE_MAJORITIES));

    String script() {
        return "table ip cut {\nchain cut {\ntype filter hook " + hook + " priority 0\nmeta l4proto != udp accept\n"
                + String.join("\n", rules) + "\n}\n}\n";
    }

    private static Set<String> serversOf(int rack) {
        return Set.of("127." + rack + ".2.1", "127." + rack + ".2.2");
    }

    private static String outOf(int rack, String verdict) {
        return "ip saddr 127.%1$d.0.0/16 ip daddr != 127.%1$d.0.0/16 counter %2$s".formatted(rack, verdict);
    }

    private static String into(int rack, String verdict) {
        return "ip saddr != 127.%1$d.0.0/16 ip daddr 127.%1$d.0.0/16 counter %2$s".formatted(rack, verdict);
    }
}
