package dev.tidepool.env;

/** Hears of a bug in work that can be given up with no harm to the rest of the process. See journal/poison.md. */
public interface FaultHandler {
    /** Lets every fault end the loop, so that no test or simulation can overlook one. */
    FaultHandler RETHROW = (consequence, fault) -> {
        if (fault instanceof Error error) {
            throw error;
        }
        throw (RuntimeException) fault;
    };

    /** If this returns, the work is given up as the consequence says, and the loop goes on. */
    void contain(String consequence, Throwable fault);
}
