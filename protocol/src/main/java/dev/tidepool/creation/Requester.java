package dev.tidepool.creation;

import java.util.function.Consumer;

/**
 * Whoever asked for a change that has no key. One that has given up may since have made it by another try, and undone it.
 * So a deleted name is used again, or a server's bar changed, only for one that still waits once the change is bound to
 * the state that it found.
 */
public interface Requester {
    /** One that cannot give up without ending the work. */
    Requester PRESENT = stillWaits -> stillWaits.accept(true);

    /** Answers once, on the loop. */
    void confirm(Consumer<Boolean> stillWaits);
}
