package dev.tidepool.server.supervisor;

import java.io.IOException;

/** Lets a sample of stored data hold what a supervisor saves. */
public final class SavedStates {
    private SavedStates() {}

    public static void save(VolumeFolders folders, Saved saved) throws IOException {
        folders.save(saved);
    }
}
