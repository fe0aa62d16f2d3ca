package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.supervisor.Order.Mirroring;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The least that docs/drivers.md asks for. */
final class SimulatedDriver {
    private final String name;
    private final Story story;
    private Order.@Nullable Mirror mirror;
    private boolean synced;
    private Order.@Nullable Fill spare;
    private int filled;
    private boolean spareLags;
    private String ticket = "";
    private int port;
    private final BitSet changed = new BitSet();
    long size;
    long[] blocks = new long[Story.BLOCKS];
    long servedFirstEpoch;

    /** Whether the gates hold reads for the mirror's word. */
    boolean paired;

    int fullCopies;
    int mirrors;

    /** Whether the path of its blocks fails, while notes pass. */
    boolean stalls;

    /** Whether it fails each order from a mirror's start to the next fence, as when a host's request does not end. */
    boolean hangsInMirror;

    /** Whether another program has put other blocks in the place of its own. */
    boolean altered;

    boolean drains = true;
    boolean drainsSpare = true;

    SimulatedDriver(String name, Story story) {
        this.name = name;
        this.story = story;
    }

    Order.State obey(Order order, Saved saved) {
        if (order instanceof Order.Fence fence) {
            boolean same = fence.drain() && synced && drains;
            boolean spareSame = same && drainsSpare && spare() != null && filled == Story.BLOCKS && !spareLags;
            stop();
            return new Order.State(
                    size,
                    0,
                    same ? Mirroring.SYNCED : Mirroring.NONE,
                    spareSame ? Mirroring.SYNCED : Mirroring.NONE,
                    0,
                    altered,
                    false);
        } else if (order instanceof Order.Fill to) {
            assertThat(spare).isNull();
            spare = to;
            filled = 0;
            spareLags = false;
        } else if (order instanceof Order.Accept) {
            altered = false;
        } else if (order instanceof Order.Abandon) {
            spare = null;
        } else if (order instanceof Order.Serve serve) {
            port = 1;
            servedFirstEpoch = saved.firstEpoch();
            paired = serve.paired();
        } else if (order instanceof Order.Receive receive) {
            port = 2;
            ticket = receive.key();
        } else if (order instanceof Order.Mirror to) {
            mirror = to;
            mirrors++;
            synced = !to.copy() && changed.isEmpty();
        } else if (order instanceof Order.Renew renew) {
            paired = renew.paired();
            SimulatedDriver third = spare();
            if (third != null && filled < Story.BLOCKS) {
                System.arraycopy(blocks, filled, third.blocks, filled, Story.BLOCKS / 4);
                filled += Story.BLOCKS / 4;
            }
            SimulatedDriver target = target();
            if (target != null && !synced) {
                if (Objects.requireNonNull(mirror).copy()) {
                    changed.set(0, Story.BLOCKS);
                    fullCopies++;
                }
                changed.stream().forEach(block -> target.blocks[block] = blocks[block]);
                assertThat(target.blocks)
                        .as("the mirror of %s after %s", name, story.log)
                        .isEqualTo(blocks);
                synced = true;
            }
        } else if (saved.whole()) {
            throw new AssertionError(name + " empties a copy that it has saved as whole");
        } else {
            size = order instanceof Order.Create create ? create.size() : 0;
            blocks = new long[Story.BLOCKS];
            altered = false;
        }
        return new Order.State(
                size,
                port,
                mirror == null
                        ? Mirroring.NONE
                        : stalls ? Mirroring.BROKEN : synced ? Mirroring.SYNCED : Mirroring.COPYING,
                spare == null
                        ? Mirroring.NONE
                        : spareLags ? Mirroring.BROKEN : filled == Story.BLOCKS ? Mirroring.SYNCED : Mirroring.COPYING,
                Arrays.hashCode(blocks),
                altered,
                false);
    }

    boolean answers(Order order) {
        return !hangsInMirror || mirror == null || order instanceof Order.Fence;
    }

    void stop() {
        changed.clear();
        mirror = null;
        spare = null;
        synced = false;
        ticket = "";
        port = 0;
        servedFirstEpoch = 0;
    }

    /** Whether it is acknowledged. */
    boolean write(int block, long value) {
        SimulatedDriver target = mirror == null ? this : target();
        if (target != null) {
            changed.set(block);
            blocks[block] = value;
            target.blocks[block] = value;
            spareLags |= spare() == null;
            Objects.requireNonNullElse(spare(), this).blocks[block] = value;
        }
        return target != null;
    }

    private @Nullable SimulatedDriver target() {
        return mirror == null ? null : reach(mirror.host(), mirror.key());
    }

    private @Nullable SimulatedDriver spare() {
        return spare == null ? null : reach(spare.host(), spare.key());
    }

    private @Nullable SimulatedDriver reach(String host, String key) {
        if (stalls || story.cuts.contains(List.of(name, host)) || story.cuts.contains(List.of(host, name))) {
            return null;
        }
        SimulatedDriver target = story.server(host).driver;
        return target.ticket.equals(key) ? target : null;
    }
}
