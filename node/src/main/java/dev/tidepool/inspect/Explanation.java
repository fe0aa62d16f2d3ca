package dev.tidepool.inspect;

import dev.tidepool.health.Presence;
import dev.tidepool.topology.Site;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One volume's cell, as its members show it.
 *
 * @param cell in hexadecimal
 * @param confirmed whether the epoch and copies come from a linearizable read; otherwise they may be out of date
 * @param slack how many more members it can lose; null unless it can commit
 * @param why in words for an operator
 */
public record Explanation(
        String volume,
        Finding finding,
        String why,
        @Nullable String cell,
        @Nullable Long slot,
        @Nullable Long epoch,
        List<Copy> copies,
        boolean confirmed,
        List<Member> members,
        @Nullable Integer slack,
        @Nullable String command) {
    /** The answer in one word. */
    public enum Finding {
        CAN_COMMIT,
        CANNOT_COMMIT,
        NO_SUCH_VOLUME,
        CATALOG_UNREACHABLE
    }

    /** A storage server that has the volume. The primary comes first. */
    public record Copy(String role, String server, @Nullable Site site) {}

    /** One seat of the cell. */
    public record Member(
            String node, @Nullable Site site, @Nullable String machine, Presence presence, String detail) {}

    Explanation with(Advice advice) {
        String more = why + " " + advice.title() + " " + advice.text();
        return new Explanation(
                volume, finding, more, cell, slot, epoch, copies, confirmed, members, slack, advice.command());
    }

    static Explanation withoutCell(String volume, Finding finding, String why) {
        return new Explanation(volume, finding, why, null, null, null, List.of(), false, List.of(), null, null);
    }
}
