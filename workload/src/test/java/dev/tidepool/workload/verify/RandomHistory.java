package dev.tidepool.workload.verify;

import dev.tidepool.csv.Volumes;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Correct histories of volume "v": operations take effect on the model one every 10 us, inside windows of random width.
 *
 * @param overlap about how many operations are in progress at once
 * @param valueCount how many different values are written, or 0 for a new one each time
 * @param raiseShare the share of promotes and attaches
 * @param reuseShare the share of creates and deletes
 */
record RandomHistory(
        int length,
        int overlap,
        int keyCount,
        int valueCount,
        double unknownShare,
        double raiseShare,
        double reuseShare) {
    private static final List<String> SERVERS = List.of("a", "b", "c");
    private static final List<Op> OTHER_OPS =
            List.of(Op.GET, Op.GET, Op.GET, Op.PUT, Op.PUT, Op.PUT, Op.CAS, Op.CAS, Op.CAS, Op.CHECK, Op.READ);

    RandomHistory(int length, int overlap, int keyCount, int valueCount, double unknownShare, double raiseShare) {
        this(length, overlap, keyCount, valueCount, unknownShare, raiseShare, 0);
    }

    static Volumes volumes() {
        var volumes = new Volumes(List.of());
        volumes.add("v", "a", "b");
        return volumes;
    }

    List<HistoryRow> draw(RandomGenerator random) {
        List<Model> states = new ArrayList<>(List.of(Model.INITIAL));
        List<HistoryRow> rows = new ArrayList<>();
        for (int i = 0; i < length; i++) {
            Model now = states.get(i);
            Model believed = states.get(Math.max(0, i - (random.nextBoolean() ? 0 : random.nextInt(overlap + 1))));
            HistoryRow request = request(random, i, believed);
            Model.Result result = now.apply(request, request.op() == Op.CREATE ? random.nextInt(1, 3) : 1);
            boolean isUnknown = random.nextDouble() < unknownShare;
            states.add(isUnknown && random.nextBoolean() ? now : result.state());
            long startUs = 10L * (i - random.nextInt(overlap + 1));
            long endUs = isUnknown ? startUs : 10L * (i + random.nextInt(overlap + 1));
            Outcome answer = result.ok() ? Outcome.OK : Outcome.REFUSED;
            Model after = result.shown();
            rows.add(row(
                    request,
                    startUs,
                    endUs,
                    isUnknown ? Outcome.UNKNOWN : answer,
                    after,
                    after.valueOf(request.key())));
        }
        return rows;
    }

    private HistoryRow request(RandomGenerator random, int index, Model believed) {
        Op raise = believed.secondary().isEmpty() == (random.nextInt(5) > 0) ? Op.ATTACH : Op.PROMOTE;
        Op op = random.nextDouble() < raiseShare ? raise : pick(random, OTHER_OPS);
        if (reuseShare > 0 && random.nextDouble() < reuseShare) {
            op = believed.exists() == (random.nextInt(4) > 0) ? Op.DELETE : Op.CREATE;
        }
        String server = random.nextInt(op == Op.PROMOTE ? 2 : 8) == 0 || !believed.exists()
                ? pick(random, SERVERS)
                : believed.primary();
        String key = op.usesKey() ? "k" + random.nextInt(keyCount) : "";
        String written = "x" + (valueCount == 0 ? index : random.nextInt(valueCount));
        String value = op == Op.ATTACH ? pick(random, SERVERS) : op.writesKey() ? written : "";
        if (op == Op.CREATE && random.nextBoolean()) {
            value = server.equals("a") ? "b" : "a";
        }
        long epoch = Math.max(believed.epoch(), believed.deletedEpoch())
                + (random.nextInt(10) == 0 ? random.nextInt(-1, 2) : 0);
        String expect = op == Op.CAS ? believed.valueOf(key) : "";
        return new HistoryRow(
                op, "v", server, epoch, key, expect, value, 0, 0, 0, Outcome.FAILED, 0, "", "", "", 1, 0, 0);
    }

    /** Changes one row's time, outcome, record or value, which may or may not break the history. */
    static void disturb(List<HistoryRow> rows, RandomGenerator random) {
        int index = random.nextInt(rows.size());
        HistoryRow row = rows.get(index);
        HistoryRow other = pick(random, rows);
        long shiftUs = 10L * random.nextInt(-8, 9);
        rows.set(
                index,
                switch (random.nextInt(6)) {
                    case 0 ->
                        row(
                                row,
                                row.startUs() + shiftUs,
                                row.endUs() + shiftUs,
                                row.outcome(),
                                shown(row),
                                row.gotValue());
                    case 1 -> row(row, other.endUs(), other.endUs(), row.outcome(), shown(row), row.gotValue());
                    case 2 ->
                        row(
                                row,
                                row.startUs(),
                                row.endUs(),
                                pick(random, List.of(Outcome.values())),
                                shown(row),
                                row.gotValue());
                    case 3 -> row(row, row.startUs(), row.endUs(), row.outcome(), shown(other), row.gotValue());
                    default -> withValue(row, random.nextBoolean() ? other.value() : other.gotValue());
                });
    }

    static HistoryRow withValue(HistoryRow row, String gotValue) {
        return row(row, row.startUs(), row.endUs(), row.outcome(), shown(row), gotValue);
    }

    private static Model shown(HistoryRow row) {
        return new Model(row.gotEpoch(), row.gotPrimary(), row.gotSecondary(), Map.of());
    }

    static HistoryRow row(HistoryRow asked, long startUs, long endUs, Outcome outcome, Model shown, String gotValue) {
        return new HistoryRow(
                asked.op(),
                asked.volume(),
                asked.server(),
                asked.epoch(),
                asked.key(),
                asked.expect(),
                asked.value(),
                startUs,
                startUs,
                endUs,
                outcome,
                shown.epoch(),
                shown.primary(),
                shown.secondary(),
                gotValue,
                1,
                0,
                0);
    }

    private static <T> T pick(RandomGenerator random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
