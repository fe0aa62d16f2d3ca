package dev.tidepool.creation;

import java.util.function.Consumer;

/**
 * Whoever asked for a creation with no key. One that has given up may since have made the volume by another try, and
 * deleted it. So a deleted name is used again only for one that still waits after the catalog has shown the deletion.
 */
public interface Requester {
    /** One that cannot give up without ending the creation. */
    Requester PRESENT = stillWaits -> stillWaits.accept(true);

    /** Answers once, on the loop. */
    void confirm(Consumer<Boolean> stillWaits);
}
