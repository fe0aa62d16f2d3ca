package dev.tidepool.anchor;

/** How long an answer may take before it is late: the mean of recent ones and four times their deviation, as in TCP. */
final class Patience {
    /** Hundreds of answers come in one turn of a wave, so each weighs less than in TCP. */
    private static final int ANSWERS_REMEMBERED = 32;

    private static final int DEVIATIONS = 4;

    private static final int OUTLIER = 4;

    /** It follows the quickest tenth or so. */
    private long quickNs;

    private long meanNs;
    private long deviationNs;

    void answerTook(long ns) {
        deviationNs += (Math.abs(ns - meanNs) - deviationNs) / ANSWERS_REMEMBERED;
        quickNs += (ns - quickNs) / (ns < quickNs ? ANSWERS_REMEMBERED / 8 : 2 * ANSWERS_REMEMBERED);
        meanNs += (ns - meanNs) / ANSWERS_REMEMBERED;
    }

    /** Whether an answer that took so long is far behind the quick ones. */
    boolean isOutlier(long tookNs) {
        return tookNs > Math.max(AnchorTimes.LEAST_PATIENCE_NS, OUTLIER * quickNs);
    }

    /** Answers that are all alike have no deviation, so it is never under twice their mean. */
    long ns(long mostNs) {
        long measuredNs = meanNs + Math.max(meanNs, DEVIATIONS * deviationNs);
        return Math.min(Math.max(AnchorTimes.LEAST_PATIENCE_NS, measuredNs), mostNs);
    }
}
