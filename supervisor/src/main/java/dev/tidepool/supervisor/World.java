package dev.tidepool.supervisor;

import dev.tidepool.cell.Action;
import dev.tidepool.client.NameHistory;
import dev.tidepool.client.Reply;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All that a {@link Copy} can sense or do. Each call that takes a callback gets just one, later, on the copy's thread. */
interface World extends Pulses.Surroundings {
    /** Positive, and never the same twice. */
    long draw();

    /** {@code done} hears whether it is synced. */
    void save(Saved saved, Consumer<Boolean> done);

    /** The same for a state that is saved already, in new room. So it fails on a full disk. Another volume's may stand for it. */
    void saveAnew(Saved saved, Consumer<Boolean> done);

    /** With {@code awaited}, a host waits for it. */
    void save(Progress progress, boolean awaited, Consumer<Boolean> done);

    void arrange(Incoming step, Consumer<Boolean> done);

    /** May move the fenced copy's whole folder to the trash, which leaves the disk as if it were wiped. */
    void discard(Consumer<Boolean> done);

    /** Whether the volume should go to its other copy, as the disk fails, it or an order hangs, or the server's credential has ended. */
    boolean isUnfit();

    /** {@code done} hears null if the order failed. With {@code incoming}, it is for the copy in that subfolder. */
    void drive(Order order, boolean incoming, Consumer<Order.@Nullable State> done);

    /** Asks Tidepool. */
    void ask(Action action, Consumer<Reply> done);

    /** Whether the server's stream has told of the volume as held. Only then does it tell of its deletion. */
    boolean isFollowed();

    long cluster();

    /** Asks the catalog for the name's entry, until it answers. */
    void lookUp(Consumer<NameHistory> done);

    /** Takes one of the server's turns to copy blocks, if one is free. */
    boolean mayCopy();

    /** The same for a move or a switchover, which can wait. */
    boolean mayMove();

    /** The same for a put of counts. */
    boolean mayPutCounts();

    /** Whether the cluster now gives another address for this server, so that its name may mean another machine. */
    boolean isReplaced();

    /** {@code done} hears whether the server is neither barred nor removed, or null if no node answers. */
    void vet(String server, Consumer<@Nullable Boolean> done);

    /** Has {@code status} say that a copy waits for this server. */
    void reportAbsent(String server);

    /** Finds another server in the zone of {@code near} for a new copy, or none for now. */
    void recruit(@Nullable String preferred, String near, Consumer<@Nullable String> done);

    /** Says that this link's peer is a poor recruit at present. */
    void shun(Link lost);

    /** The least time between two renewals of a copy that is not being copied. It grows with the server's load. */
    long renewalGapMs();

    /** Whether a host has just used the volume, or looked for it. */
    boolean isWanted();

    String hostOf(String server);

    void log(String news);
}
