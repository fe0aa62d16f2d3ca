package dev.tidepool.cli.admin;

import dev.tidepool.access.Revocations;
import dev.tidepool.env.Role;
import dev.tidepool.inspect.TimeOfDay;
import dev.tidepool.recovery.AgreedTime;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.transport.Credential;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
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
        List<Long> clocksUs = operator
                .askAll(
                        nodes.subList(0, Math.min(CLOCKS_ASKED, nodes.size())),
                        TimeOfDay.METHOD,
                        Operator.SURVEY_PATIENCE)
                .values()
                .stream()
                .map(TimeOfDay::sinceEpochUs)
                .toList();
        // An operator must be able to revoke while most nodes are down.
        now = Instant.EPOCH.plus(AgreedTime.of(clocksUs).orElseGet(NodeProcess::wallClockUs), ChronoUnit.MICROS);
    }

    public List<String> servers() {
        var names = new ArrayList<String>();
        operator.fromRoster(view -> {
            view.forEachServer((name, site) -> names.add(name));
            return names;
        });
        return names;
    }

    public boolean hasServer(String name) {
        return operator.fromRoster(view -> view.server(name) != null);
    }

    public Credential issue(Role role, String name, Duration life) {
        return issue(role, List.of(name), life).get(0);
    }

    public List<Credential> issue(Role role, List<String> names, Duration life) {
        return operator.fromRoster(view -> names.stream()
                .map(name -> Credential.issue(
                        operator.connection.cluster, role, name, view.generationOf(name), now.plus(life)))
                .toList());
    }

    /** Returns the names of the nodes that have yet to hear of it. */
    public List<String> revoke(List<String> names) {
        return operator.change(Revocations.revoke(names, now.getEpochSecond()));
    }
}
