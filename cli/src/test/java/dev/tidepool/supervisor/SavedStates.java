package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;

/** Lets a sample of stored data hold what a supervisor saves. */
public final class SavedStates {
    private static final Progress COUNTS = new Progress(6, "s2", 31, 29, true);

    private SavedStates() {}

    public static void save(VolumeFolders folders, Saved saved) throws IOException {
        folders.save(saved);
    }

    public static void saveWithCounts(VolumeFolders folders, Saved saved) throws IOException {
        folders.save(saved);
        folders.save(saved.volume(), COUNTS);
    }

    public static void checkCounts(VolumeFolders folders, String volume) throws IOException {
        assertThat(folders.progressOf(volume)).isEqualTo(COUNTS);
    }
}
