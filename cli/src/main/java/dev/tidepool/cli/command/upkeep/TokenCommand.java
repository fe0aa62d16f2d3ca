package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.admin.Issuer;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.env.Role;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.access.Tokens;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "token",
        header = "Make a token for HTTP and gRPC.",
        description = {
            "An operator's token allows everything. A server's reads any volume, and changes one only as that server. "
                    + "A reader's only reads and watches. A provisioner's also creates, lists and deletes. A monitor's sees status and metrics.",
            "The token lasts until it expires, until `credential revoke` ends it, or until the key that is active now leaves the ring. "
                    + "The nodes are asked about earlier revocations. If too few answer, the token is printed with a note, "
                    + "and for a server's token the exit code is 4."
        })
public final class TokenCommand extends ClusterCommand {
    private static final List<Caller.Role> ROLES = List.of(
            Caller.Role.OPERATOR, Caller.Role.PROVISIONER, Caller.Role.SERVER, Caller.Role.READER, Caller.Role.MONITOR);
    private static final int MAX_DAYS = 36_500;

    @Parameters(index = "0", paramLabel = "ROLE", description = "operator, provisioner, server, reader or monitor.")
    private String role = "";

    @Parameters(index = "1", paramLabel = "NAME", description = "The storage server's name, or a label for the holder.")
    private String name = "";

    @Option(
            names = "--days",
            paramLabel = "N",
            description =
                    "How long it lasts. Default: 1 for an operator, 365 for a provisioner, reader or monitor. A server's has no default.")
    private @Nullable Integer days;

    @Mixin
    private final PrefixOption prefix = new PrefixOption();

    @Override
    public Integer call() throws IOException {
        Caller.Role chosen = ROLES.stream()
                .filter(each -> each.label().equals(role))
                .findAny()
                .orElseThrow(() -> new BadInputException(
                        "the role must be operator, provisioner, server, reader or monitor, not " + role));
        int lifeDays = days != null ? days : defaultDays(chosen);
        if (lifeDays < 1 || lifeDays > MAX_DAYS) {
            throw new BadInputException("--days must be from 1 to " + MAX_DAYS);
        }
        String start = prefix.chosenFor(role, chosen == Caller.Role.READER || chosen == Caller.Role.PROVISIONER);
        ClusterFile file = cluster.read();
        Instant expiry = Instant.now().plus(Duration.ofDays(lifeDays)).truncatedTo(ChronoUnit.SECONDS);
        Caller caller = BadInput.guard(() -> new Caller(chosen, name, start));
        Generation generation = generationOf(caller, file);
        String token = new Tokens(file.clusterId(), file::keys).mint(caller, expiry, generation.number());
        console.note("it expires at " + expiry);
        console.result(token, Map.of("token", token, "key", file.keys().activeId(), "expires", expiry.toString()));
        if (!generation.proven()) {
            console.note(Issuer.MAY_BE_REVOKED);
        }
        return generation.proven() || chosen != Caller.Role.SERVER ? Exit.OK : Exit.UNKNOWN;
    }

    private record Generation(long number, boolean proven) {}

    /** Any revocation ends generation 0, so it is safe to give out unasked. */
    private static Generation generationOf(Caller caller, ClusterFile file) throws IOException {
        try (var operator = new Operator(file)) {
            boolean fresh = operator.fetchFreshRoster();
            if (caller.role() == Caller.Role.READER) {
                Issuer.checkName(Role.READER, caller.name(), operator);
            } else if (fresh
                    && caller.role() == Caller.Role.SERVER
                    && operator.fromRoster(view -> view.removed(caller.name()))) {
                Issuer.checkName(Role.SERVER, caller.name(), operator);
            }
            return new Generation(operator.generationOf(caller.holder()), fresh);
        } catch (CommandFailure silence) {
            return new Generation(0, false);
        }
    }

    private static int defaultDays(Caller.Role role) {
        if (role == Caller.Role.SERVER) {
            throw new BadInputException(
                    "a server's token needs --days: once it has expired the server cannot fail over, so plan its renewal");
        }
        return role == Caller.Role.OPERATOR ? 1 : 365;
    }
}
