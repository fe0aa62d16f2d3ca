package dev.tidepool.client;

import dev.tidepool.env.Role;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The credential or cluster file that a client uses at present.
 *
 * @param cluster the id of its cluster
 * @param role is null with the cluster file
 * @param name is empty with the cluster file
 * @param prefix of the names of the volumes that it reaches; empty for all
 * @param keyRetired whether a node has proved that its key is retired. Anybody can forge a mere {@code KEY_UNKNOWN}
 * @param edition differs once the file has been replaced or renewed, after which it may get other pair keys
 */
public record CredentialState(
        long cluster,
        @Nullable Role role,
        String name,
        String prefix,
        Instant expiry,
        boolean keyRetired,
        int edition) {}
