package dev.tidepool.server.agent;

import dev.tidepool.client.TidepoolClient;
import dev.tidepool.transport.PrivateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file that says that the saved locations began with a whole list of the server's volumes. Its methods block. */
record ListingMark(Path file, TidepoolClient client) {
    private static final Logger LOG = LoggerFactory.getLogger(ListingMark.class);

    /** Whether this start needs a listing. A mark that has outlasted its locations is removed. */
    boolean isDue(boolean nothingSaved) {
        try {
            if (nothingSaved) {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            LOG.warn("Cannot remove {}: {}", file, e.toString());
        }
        return nothingSaved || !Files.exists(file);
    }

    void set() {
        try {
            client.saveLocations();
            PrivateFile.replace(file, new byte[0]);
        } catch (IOException e) {
            LOG.warn("The next start will list this server's volumes again: {}", e.toString());
        }
    }
}
