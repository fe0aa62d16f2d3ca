package dev.tidepool.client;

import dev.tidepool.transport.AccessFile;
import dev.tidepool.transport.CredentialFile;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A storage server's own copy of the last credential that nodes took from it, which may be a renewed one. */
record KeptCredential(String server, Path file) {
    /**
     * What to start with: the given file, unless it is of no use, or the copy outlasts it.
     *
     * @throws IllegalArgumentException if there is only another holder's credential
     */
    AccessFile orGiven(Path givenFile) throws IOException {
        CredentialFile kept = load();
        AccessFile given;
        try {
            given = AccessFile.read(givenFile);
            if (given instanceof CredentialFile other && !other.isOfServer(server)) {
                throw new IllegalArgumentException(givenFile + " is the credential of " + other.name() + ", not of "
                        + server
                        + (other.isOfServer(other.name()) ? "" : " as a server; a reader's agent takes --reader"));
            }
        } catch (IOException | IllegalArgumentException e) {
            if (kept == null) {
                throw e;
            }
            ClientLog.log(Level.WARNING, "Starting with " + file + ", since " + e.getMessage());
            return kept;
        }
        return given instanceof CredentialFile own
                        && kept != null
                        && kept.clusterId() == own.clusterId()
                        && kept.credential().outlasts(own.credential())
                ? own.with(kept.credential())
                : given;
    }

    @Nullable
    CredentialFile load() {
        try {
            return AccessFile.read(file) instanceof CredentialFile kept && kept.isOfServer(server) ? kept : null;
        } catch (NoSuchFileException firstStart) {
            return null;
        } catch (IOException e) {
            ClientLog.log(Level.WARNING, "Passing over " + file + ": " + e);
            return null;
        }
    }

    boolean save(CredentialFile credential) {
        try {
            credential.write(file);
            return true;
        } catch (IOException e) {
            ClientLog.log(Level.WARNING, "Cannot save the credential in " + file + ": " + e);
            return false;
        }
    }
}
