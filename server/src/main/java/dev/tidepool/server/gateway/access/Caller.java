package dev.tidepool.server.gateway.access;

import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.Names;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Whom a request speaks for.
 *
 * @param name a storage server's name in the cluster, or a label that tells other callers apart
 * @param prefix of the names of all volumes that it may reach; empty for any
 */
public record Caller(Role role, String name, String prefix) {
    /** On a route that needs no token. */
    public static final Caller ANYONE = new Caller(Role.NONE, "anyone");

    public enum Role {
        NONE,
        /** Sees status and metrics. */
        MONITOR,
        /** Reads and watches any volume. */
        READER,
        /** Reads any volume, and changes one only under its own name. It sees nothing of the fleet. */
        SERVER,
        /** As a reader, and also creates, lists and deletes volumes. It changes no record and no key. */
        PROVISIONER,
        /** May do all that the other roles may. */
        OPERATOR;

        /** Whether its tokens are revoked with a credential, and so without waiting for every node. */
        public boolean hasCredentials() {
            return this == READER || this == SERVER;
        }

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public Caller {
        Names.check(role.label(), name);
        if (!prefix.isEmpty()) {
            Names.check("volume", prefix);
            if (role != Role.READER && role != Role.PROVISIONER) {
                throw new IllegalArgumentException("only a reader's or a provisioner's token can have a prefix");
            }
        }
    }

    public Caller(Role role, String name) {
        this(role, name, "");
    }

    /** Whether it may create, list and delete the volumes under its prefix. */
    public boolean provisions() {
        return role == Role.PROVISIONER || role == Role.OPERATOR;
    }

    public boolean isServer(@Nullable String server) {
        return role == Role.SERVER && name.equals(server);
    }

    /** The name under which its tokens are revoked. No name has a tab. */
    public String holder() {
        return switch (role) {
            case SERVER -> name;
            case READER -> RosterView.asLabel(name);
            default -> role.label() + "\t" + name;
        };
    }
}
