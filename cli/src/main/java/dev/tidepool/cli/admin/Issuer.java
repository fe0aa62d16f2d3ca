package dev.tidepool.cli.admin;

import dev.tidepool.access.Revocations;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.roster.RosterView;
import dev.tidepool.transport.Credential;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Issues and revokes credentials, by the roster as it is when this is made and by the nodes' time of day. */
public final class Issuer {
    public static final String MAY_BE_REVOKED =
            "too many nodes are silent to rule out an earlier revocation, which would end this too; issue it again when they are back";

    private static final int CLOCKS_ASKED = 15;

    private final Operator operator;
    private final Instant now;

    public Issuer(Operator operator) {
        this.operator = operator;
        var nodes = new ArrayList<>(operator.members().nodes());
        Collections.shuffle(nodes);
        // An operator must be able to revoke while most nodes are down.
        now = NewEra.timeAmong(operator, nodes.subList(0, Math.min(CLOCKS_ASKED, nodes.size())));
    }

    public List<String> servers() {
        return List.copyOf(operator.fromRoster(RosterView::servers).keySet());
    }

    /** A reader or backup gets no server's name, as it would be revoked with that server. */
    public static void checkName(Role role, String name, Operator operator) {
        if ((role == Role.READER || role == Role.BACKUP) && operator.fromRoster(view -> view.hasHeardOf(name))) {
            throw new BadInputException(
                    "'" + name + "' is a storage server, or was; give the " + role.label() + " another label");
        }
        if (role == Role.SERVER && operator.fromRoster(view -> view.server(name) == null)) {
            throw new BadInputException(
                    "there is no storage server named '" + name + "'; `tidepool add-servers` adds one");
        }
    }

    /** Whether the name is a server's, or was until that was removed. */
    public boolean hasHeardOf(String name) {
        return operator.fromRoster(view -> view.hasHeardOf(name));
    }

    public Credential issue(Role role, String name, Duration life) {
        return issue(role, List.of(name), "", life).get(0);
    }

    public List<Credential> issue(Role role, List<String> names, String prefix, Duration life) {
        long expiry = now.plus(life).getEpochSecond();
        return operator.fromRoster(view -> names.stream()
                .map(name -> Credential.issue(
                        operator.connection.clusterFile(),
                        name,
                        Claims.of(role, name, view.generationOf(role.holder(name)), expiry)
                                .within(prefix)))
                .toList());
    }

    /** Returns the names of the nodes that have yet to hear of it. */
    public List<String> revoke(List<String> names) {
        return operator.change(Revocations.revoke(names, now.getEpochSecond()));
    }
}
