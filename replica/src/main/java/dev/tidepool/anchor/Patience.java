package dev.tidepool.anchor;

/** How long an answer may take before it is late: the mean of recent ones and four times their deviation, as in TCP. */
final class Patience {
    /** Hundreds of answers come in one turn of a wave, so each weighs less than in TCP. */
    private static final int ANSWERS_REMEMBERED = 32;

    private static final int DEVIATIONS = 4;

    private long meanNs;
    private long deviationNs;

    void answerTook(long ns) {
        deviationNs += (Math.abs(ns - meanNs) - deviationNs) / ANSWERS_REMEMBERED;
        meanNs += (ns - meanNs) / ANSWERS_REMEMBERED;
    }

    /** Answers that are all alike have no deviation, so it is never under twice their mean. */
    long ns() {
        long measuredNs = meanNs + Math.max(meanNs, DEVIATIONS * deviationNs);
        return Math.min(Math.max(AnchorTimes.LEAST_PATIENCE_NS, measuredNs), AnchorTimes.SILENCE_NS);
    }
}
