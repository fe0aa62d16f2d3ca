package dev.tidepool.cli.admin;

import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.Heritage;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.csv.Volumes;
import dev.tidepool.topology.Names;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates a list of volumes from several event loops, each of which takes whole catalog shards. */
public final class BulkCreation {
    /** The nodes do seven times the creator's work, and may share its machine. */
    static final int MOST_LOOPS = Math.min(6, Runtime.getRuntime().availableProcessors() / 6);

    private static final int VOLUMES_PER_LOOP = 20_000;

    /** Creating is safe to repeat, so what a busy or restarting node made fail is tried again. */
    private static final int MAX_PASSES = 3;

    private final ClusterFile cluster;
    private final Volumes volumes;
    private final Creator.Share share;
    private final Function<String, Keys> keysOf;
    private final Listener listener;
    private final AtomicReferenceArray<Creation.Status> endings;
    private final AtomicInteger settled = new AtomicInteger();
    private volatile String problem = "";

    /** Hears, on any of the loops, of each volume that was created or exists. */
    public interface Listener {
        void located(int volume, Location location);
    }

    /**
     * How the volumes ended.
     *
     * @param problem why one of those that failed did, or empty
     */
    public record Tally(long created, long existed, long failed, long unknown, String problem) {
        public boolean isComplete() {
            return failed + unknown == 0;
        }

        @Override
        public String toString() {
            return created + " created, " + existed + " existed already"
                    + (isComplete() ? "" : ", " + failed + " failed, " + unknown + " unknown (" + problem + ")");
        }
    }

    public BulkCreation(ClusterFile cluster, Volumes volumes, Listener listener) {
        this(cluster, volumes, Creator.Share.ALL, name -> Keys.NONE, listener);
    }

    /** All the volumes must belong to the share. */
    public BulkCreation(
            ClusterFile cluster,
            Volumes volumes,
            Creator.Share share,
            Function<String, Keys> keysOf,
            Listener listener) {
        this.keysOf = keysOf;
        this.share = share;
        this.cluster = cluster;
        this.volumes = volumes;
        this.listener = listener;
        endings = new AtomicReferenceArray<>(volumes.size());
    }

    /** For a provisioner's credential, which has nodes do the work.  */
    public static Tally through(
            TidepoolClient client, Volumes volumes, Function<String, Keys> keysOf, LongConsumer progress) {
        List<NewVolume> all = IntStream.range(0, volumes.size())
                .mapToObj(volume -> orderOf(volumes, volume, keysOf))
                .toList();
        List<Creation> ended = client.createAll(all, progress::accept).join();
        ToLongFunction<Creation.Status> count =
                status -> ended.stream().filter(each -> each.status() == status).count();
        int bad = IntStream.range(0, all.size())
                .filter(i -> !isSettled(ended.get(i).status()))
                .findFirst()
                .orElse(-1);
        return new Tally(
                count.applyAsLong(Creation.Status.CREATED),
                count.applyAsLong(Creation.Status.EXISTS),
                count.applyAsLong(Creation.Status.FAILED) + count.applyAsLong(Creation.Status.BAD_INPUT),
                count.applyAsLong(Creation.Status.UNKNOWN),
                bad < 0 ? "" : volumes.name(bad) + ": " + ended.get(bad).problem());
    }

    private static NewVolume orderOf(Volumes volumes, int volume, Function<String, Keys> keysOf) {
        VolumeRecord record = firstRecordOf(volumes, volume);
        String name = volumes.name(volume);
        return new NewVolume(name, record.primary(), record.secondary(), 1, Heritage.NONE, keysOf.apply(name));
    }

    /** Refuses a list with a bad name in it. */
    public static void check(Volumes volumes) {
        for (int volume = 0; volume < volumes.size(); volume++) {
            String name = volumes.name(volume);
            Topology.naming(name, () -> Names.check("volume", name));
        }
    }

    public static VolumeRecord firstRecordOf(Volumes volumes, int volume) {
        String secondary = volumes.secondary(volume);
        return new VolumeRecord(1, volumes.primary(volume), secondary.isEmpty() ? null : secondary);
    }

    /** Creates nothing if a server is unknown. {@code progress} hears how many are done, and may throw to give up. */
    public Tally run(LongConsumer progress) throws IOException, InterruptedException {
        int loops = Math.max(1, Math.min(MOST_LOOPS, volumes.size() / VOLUMES_PER_LOOP));
        var creators = new ArrayList<Operator>();
        try {
            while (creators.size() < loops) {
                creators.add(new Operator(cluster));
            }
            Set<String> servers = serversNamed();
            creators.forEach(creator -> new VolumeMaker(creator).requireServers(servers));
            for (int pass = 0; pass < MAX_PASSES && settled.get() < volumes.size(); pass++) {
                int[] left = IntStream.range(0, volumes.size())
                        .filter(volume -> !isSettled(endings.get(volume)))
                        .toArray();
                pass(creators, left, progress);
            }
        } finally {
            creators.forEach(Operator::close);
        }
        long unknown = count(Creation.Status.UNKNOWN);
        return new Tally(
                count(Creation.Status.CREATED),
                count(Creation.Status.EXISTS),
                volumes.size() - settled.get() - unknown,
                unknown,
                settled.get() == volumes.size() ? "" : problem);
    }

    private Set<String> serversNamed() {
        var servers = new HashSet<String>();
        for (int volume = 0; volume < volumes.size(); volume++) {
            servers.add(volumes.primary(volume));
            servers.add(volumes.secondary(volume));
        }
        servers.remove("");
        return servers;
    }

    private void pass(List<Operator> creators, int[] chosen, LongConsumer progress) throws InterruptedException {
        List<NewVolume> orders = new AbstractList<>() {
            @Override
            public NewVolume get(int position) {
                return orderOf(volumes, chosen[position], keysOf);
            }

            @Override
            public int size() {
                return chosen.length;
            }
        };
        var all = CompletableFuture.allOf(IntStream.range(0, creators.size())
                .mapToObj(part -> new VolumeMaker(creators.get(part))
                        .createAll(
                                orders,
                                share.divided(part, creators.size()),
                                (position, creation) -> ended(chosen[position], creation)))
                .toArray(CompletableFuture<?>[]::new));
        do {
            Thread.sleep(Wait.QUICK_POLL_MS);
            progress.accept(settled.get());
        } while (!all.isDone());
        all.join();
        progress.accept(settled.get());
    }

    private void ended(int volume, Creation creation) {
        // A pass that certainly failed says nothing about an earlier one that may yet succeed.
        if (isSettled(creation.status()) || endings.get(volume) != Creation.Status.UNKNOWN) {
            endings.set(volume, creation.status());
        }
        if (creation.route() != null) {
            listener.located(volume, creation.route().location());
            settled.incrementAndGet();
        } else {
            problem = volumes.name(volume) + ": " + creation.problem();
        }
    }

    private static boolean isSettled(Creation.@Nullable Status status) {
        return status == Creation.Status.CREATED || status == Creation.Status.EXISTS;
    }

    private long count(Creation.Status status) {
        return IntStream.range(0, volumes.size())
                .filter(volume -> endings.get(volume) == status)
                .count();
    }
}
