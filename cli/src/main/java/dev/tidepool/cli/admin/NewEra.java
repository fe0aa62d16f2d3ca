package dev.tidepool.cli.admin;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.env.Timeouts;
import dev.tidepool.recovery.AgreedTime;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.TimeOfDay;
import dev.tidepool.topology.NodeInfo;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.OptionalLong;

/**
 * Where epochs start after a loss, above any that a lost cell can have granted: at the nodes' time, in microseconds since
 * 1970. A volume's epoch rises far more slowly than that, also since an earlier restore.
 */
public record NewEra(long nowUs, long firstEpoch) {
    /** The most that a plan or a claim may give. It leaves room for thousands of eras above it. */
    public static final long MAX_LAST_EPOCH = 1L << 62;

    /** The setting that keeps the first epoch of the cluster's first era. */
    private static final String FIRST_ERA = "volumes.first-era";

    /** A time that the nodes' clocks must have reached, and the words that introduce it. */
    public record Past(Instant time, String source) {
        public static final Past UNKNOWN = new Past(Instant.EPOCH, "time began at");

        public static Past byThisMachine() {
            return new Past(Instant.now(), "this machine's clock says");
        }
    }

    /**
     * Also makes every later volume start in this era, as the last epochs of lost names are unknown.
     *
     * @param lastEpoch the highest that the backup, a survivor or the plan shows
     */
    public static NewEra begin(Operator operator, Past past, long lastEpoch) throws InterruptedException {
        NewEra era = draw(operator, past, lastEpoch);
        long current = operator.setting(RosterView.FIRST_EPOCH, 0);
        if (current < era.firstEpoch) {
            RosterChange change = new RosterChange().raiseFirstEpoch(era.firstEpoch);
            operator.change(current == 0 ? change.set(FIRST_ERA, Long.toString(era.firstEpoch)) : change);
        }
        return era;
    }

    /** One mistyped epoch would lift every later volume past what a double holds exactly, and epochs never fall. */
    static void requirePlausible(long givenEpoch, long storedEpoch) {
        if (givenEpoch > NewVolume.MAX_FIRST_EPOCH && givenEpoch - storedEpoch > NewVolume.MAX_FIRST_EPOCH / 2) {
            throw new BadInputException("the plan or a claim gives epoch " + givenEpoch
                    + ", but the backup and the cluster show none above " + storedEpoch + "; check its digits");
        }
    }

    /** As {@link #begin}, but it changes nothing. */
    static NewEra draw(Operator operator, Past past, long lastEpoch) throws InterruptedException {
        // Before the clocks, or a run that overlaps this one would seem to be ahead of them.
        long lastEra = operator.setting(RosterView.FIRST_EPOCH, 1);
        long nowUs = agreedUs(operator, past);
        // Clocks that are a little off are waited for. An epoch ahead of true time would be above a later cluster's.
        while (isJustAhead(lastEra, nowUs) || isJustAhead(lastEpoch, nowUs)) {
            Thread.sleep(Wait.POLL_MS);
            nowUs = agreedUs(operator, past);
        }
        long first = above(lastEpoch, nowUs);
        return new NewEra(nowUs, first > lastEra ? first : lastEra + nowUs);
    }

    /** Binds even creators whose rosters have missed this era. Returns how many catalog shards did not take it. */
    public int bindCreations(Operator operator) {
        int shards = operator.fromRoster(Shards::count);
        CatalogClient catalog = operator.volumes().catalog();
        return operator.connection.<Integer>await(
                done -> catalog.beginEra(shards, firstEpoch, Timeouts.PATIENT_NS, done::accept));
    }

    /**
     * A volume below this epoch began in no era that followed the backup. A cluster whose first era began at level 4 has
     * no record of it, and there the backup's date alone is the bound.
     */
    public static long earliest(Operator operator, Instant backupBegun) {
        long sinceBackup = ChronoUnit.MICROS.between(Instant.EPOCH, backupBegun) - AgreedTime.TOLERANCE_US;
        return Math.min(sinceBackup, operator.setting(FIRST_ERA, sinceBackup));
    }

    private static boolean isJustAhead(long epoch, long nowUs) {
        return epoch >= nowUs && epoch - nowUs <= 2 * AgreedTime.TOLERANCE_US;
    }

    private static long agreedUs(Operator operator, Past past) {
        List<Long> clocksUs = clocksUs(operator, operator.members().nodes());
        long nowUs = AgreedTime.of(clocksUs)
                .orElseThrow(() -> new CommandFailure(
                        Exit.NOT_APPLIED,
                        "new epochs come from the nodes' clocks, and of the " + clocksUs.size()
                                + " that answer, too few agree to within " + AgreedTime.TOLERANCE_SECONDS + " s"));
        Instant now = Instant.EPOCH.plus(nowUs, ChronoUnit.MICROS);
        if (now.plusSeconds(AgreedTime.TOLERANCE_SECONDS).isBefore(past.time)) {
            throw new CommandFailure(
                    Exit.NOT_APPLIED,
                    "new epochs come from the nodes' clocks, which say " + now + ", but " + past.source + " "
                            + past.time + "; set the clocks, or give --trust-node-clocks if the nodes are right");
        }
        return nowUs;
    }

    /** The nodes' time if they agree, and else this machine's. */
    public static Instant timeAmong(Operator operator, List<NodeInfo> nodes) {
        OptionalLong nowUs = AgreedTime.of(clocksUs(operator, nodes));
        return nowUs.isPresent() ? Instant.EPOCH.plus(nowUs.getAsLong(), ChronoUnit.MICROS) : Instant.now();
    }

    private static List<Long> clocksUs(Operator operator, List<NodeInfo> nodes) {
        return operator.askAll(nodes, TimeOfDay.METHOD).values().stream()
                .map(TimeOfDay::sinceEpochUs)
                .toList();
    }

    /** An epoch that is ahead of the clock shows that the clock is wrong, or was, so nothing bounds the lost ones. */
    private static long above(long known, long clock) {
        return known < clock ? clock : known + clock;
    }
}
