package dev.tidepool.transport;

import dev.tidepool.transport.ClusterFile.Seed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** What a client needs to reach a cluster: its id, some of its nodes, and either its keys or a credential. */
public sealed interface AccessFile permits ClusterFile, CredentialFile {
    long clusterId();

    /** Some nodes from which to learn the others. */
    List<Seed> seeds();

    /** The nodes that had been removed when the file was made. They may still hold cells that were since recovered. */
    List<String> removed();

    AccessFile withSeeds(List<Seed> newSeeds);

    /** The key ring or the credential, whose text shows no secret. */
    Object secrets();

    default List<Integer> seedIds() {
        return seeds().stream().map(Seed::id).toList();
    }

    /** Whether it is that storage server's credential. */
    default boolean isOfServer(String server) {
        return this instanceof CredentialFile own && own.credential().claims().isServer(server);
    }

    /** Reads a file of either kind. It holds secrets, so one that every user can read is refused. */
    static AccessFile read(Path file) throws IOException {
        String kind = "cluster file";
        try {
            var fields = new AccessFields(PrivateFile.readSecret(file));
            if (fields.has(CredentialFile.ROLE)) {
                kind = "credential";
                return CredentialFile.parse(fields);
            }
            return ClusterFile.parse(fields);
        } catch (IllegalArgumentException e) {
            throw new IOException(file + " is not a usable " + kind + ": " + e.getMessage(), e);
        }
    }
}
