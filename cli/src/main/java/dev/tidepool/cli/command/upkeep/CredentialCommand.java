package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cell.Seat;
import dev.tidepool.cli.admin.Holders;
import dev.tidepool.cli.admin.Issuer;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.env.Role;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterView;
import dev.tidepool.server.credential.HolderLog;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Words;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.Credential;
import dev.tidepool.transport.CredentialFile;
import dev.tidepool.transport.PrivateFile;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "credential",
        header = "Issue, list or revoke the credentials of storage servers and hosts, or revoke tokens.",
        description = {
            "A credential is a file that a Java client, an agent or a volume command takes in place of the cluster file. "
                    + "A server's reads any volume, and changes those of which that server has a copy. A reader's only reads, under its --prefix. A provisioner's also creates, lists and deletes there. A backup's reads everything, and is enough for `tidepool backup`.",
            "`list` shows those that nodes have lately heard, the first to expire first.",
            "An agent renews its own, if `--renew` applies. To renew any other, issue it again and replace the file, which is reread within 2 s. "
                    + "Revoking ends all that were issued under a name so far, and no later ones. For a server it ends its tokens too.",
            "`revoke` of an operator, provisioner or monitor ends the tokens and credentials of that label. It exits with 4 until every node has saved that.",
            "`issue` exits with 4 if too many nodes are silent to rule out a revocation that it has not heard of."
        })
public final class CredentialCommand extends ClusterCommand {
    private static final String SUFFIX = ".credential";
    private static final int MAX_FILE_NAME = 255;
    private static final int MAX_DAYS = 3_650;
    private static final int RENEWED_FROM_DAYS = 30;
    private static final int MINUTES_PER_DAY = 24 * 60;

    @Parameters(index = "0", paramLabel = "issue|list|revoke", description = "What to do.")
    private Verb verb = Verb.ISSUE;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "ROLE",
            description = "server, reader, provisioner or backup. For `revoke`, also operator or monitor.")
    private @Nullable Whose whose;

    @Parameters(
            index = "2..*",
            paramLabel = "NAME",
            description = "A storage server's name, or the label of any other holder.")
    private List<String> names = List.of();

    @Option(names = "--all", description = "Issue one for every storage server of the cluster.")
    private boolean all;

    @Option(
            names = "--days",
            paramLabel = "N",
            description =
                    "How long it lasts, and each renewal of it, with no default. For `list`, show only those that expire within this time.")
    private @Nullable Double days;

    @Option(
            names = "--renew",
            negatable = true,
            description = "Whether a server may renew it, for a year past its first expiry. Default: if it lasts "
                    + RENEWED_FROM_DAYS + " days or more.")
    private @Nullable Boolean renew;

    @Mixin
    private final PrefixOption prefix = new PrefixOption();

    @Option(names = "--out", paramLabel = "DIR", description = "Where to write each NAME.credential. Default: here.")
    private Path out = Path.of("");

    enum Verb {
        ISSUE,
        LIST,
        REVOKE
    }

    enum Whose {
        SERVER,
        READER,
        BACKUP,
        OPERATOR,
        PROVISIONER,
        MONITOR
    }

    @Override
    public Integer call() throws IOException {
        if (whose == Whose.OPERATOR || (whose == Whose.PROVISIONER && verb == Verb.REVOKE) || whose == Whose.MONITOR) {
            return revokeTokens(Caller.Role.valueOf(whose.name()));
        }
        Role role = whose == null ? null : Role.valueOf(whose.name());
        if (verb == Verb.LIST) {
            return list(role);
        }
        if (role == null) {
            throw new BadInputException("say whose credential it is: server, reader, provisioner or backup");
        }
        if (all != names.isEmpty() || (all && (verb != Verb.ISSUE || role != Role.SERVER))) {
            throw new BadInputException("give one or more names, or else `issue server --all`");
        }
        names.forEach(name -> BadInput.guard(() -> Names.check(role.label(), name)));
        Duration life = verb == Verb.ISSUE ? life() : Duration.ZERO;
        String start = verb == Verb.ISSUE ? prefix.chosenFor(role.label(), role.takesPrefix()) : "";
        ClusterFile file = cluster.read();
        try (var operator = new Operator(file)) {
            if (verb == Verb.REVOKE) {
                var issuer = new Issuer(operator);
                return revoke(
                        operator,
                        issuer,
                        role,
                        names.stream()
                                .map(name -> holderToRevoke(role, name, operator, issuer))
                                .toList());
            }
            boolean fresh = operator.fetchFreshRoster();
            var issuer = new Issuer(operator);
            names.forEach(name -> Issuer.checkName(role, name, operator));
            if ((role == Role.PROVISIONER || !start.isEmpty()) && operator.protocol() < Protocol.V7) {
                throw new CommandFailure(
                        Exit.NOT_APPLIED, "a node of 0.8.0 would refuse it, so run `tidepool upgrade finish` first");
            }
            issue(role, issuer.issue(role, all ? issuer.servers() : names, start, life), life, file);
            if (!fresh) {
                console.note(Issuer.MAY_BE_REVOKED);
            }
            return fresh ? Exit.OK : Exit.UNKNOWN;
        }
    }

    /** A cell's majority checks a credential or a server's token. */
    private int revoke(Operator operator, Issuer issuer, Role role, List<String> holders) {
        List<NodeInfo> asked = operator.members().nodes();
        List<String> unreached = issuer.revoke(holders);
        if (!unreached.isEmpty()) {
            console.note("these nodes did not answer, and learn of it when they next hear from another: "
                    + Words.some(unreached));
        }
        boolean inEveryCell = operator.holdsWithout(unreached);
        boolean tokensMayWork = unreached.size() >= Seat.MAJORITY;
        String doubt = "";
        if (!inEveryCell) {
            doubt = "; some cells did not answer, and may still let them in, so revoke them again";
        } else if (tokensMayWork) {
            doubt = "; the credentials are refused, but a node that did not answer may still take the tokens."
                    + " One that is off asks the others when it starts. One that is cut off does not, so revoke again"
                    + " when it is back, or after `tidepool remove --lost`. Meanwhile `tidepool bar` stops a server's writes";
        } else {
            doubt = operator.leaveNotices(holders, asked, unreached)
                    .map(why ->
                            "; a call could still get through by a node that lacks the revocation, so revoke again: "
                                    + why)
                    .orElse("");
        }
        if (doubt.isEmpty() && operator.protocol() < Protocol.OLDEST) {
            doubt = "; a node of an earlier release may not honour it, so finish the upgrade";
        }
        String done = doubt.isEmpty() && !unreached.isEmpty()
                ? "; the credentials are refused by every cell" + (role == Role.SERVER ? ", and so are the tokens" : "")
                : "";
        console.result(
                "revoked " + String.join(", ", names) + done + doubt,
                Map.of(
                        "revoked",
                        names,
                        "unreached",
                        unreached,
                        "in_every_cell",
                        inEveryCell,
                        "tokens_may_work",
                        tokensMayWork));
        return doubt.isEmpty() ? Exit.OK : Exit.UNKNOWN;
    }

    /** Each node judges these tokens by its own roster, so every node must have saved the revocation. */
    private int revokeTokens(Caller.Role role) throws IOException {
        if (verb != Verb.REVOKE) {
            throw new BadInputException("operators and monitors have tokens, which `tidepool token` makes");
        }
        if (all || names.isEmpty()) {
            throw new BadInputException("give the labels whose tokens are to end");
        }
        List<String> holders = names.stream()
                .map(name -> BadInput.guard(() -> new Caller(role, name).holder()))
                .toList();
        try (Operator operator = cluster.operator()) {
            List<String> unreached = new Issuer(operator).revoke(holders);
            String doubt = "";
            if (!unreached.isEmpty()) {
                doubt =
                        "; these nodes did not answer and may still take the tokens, so revoke again when they are back or removed: "
                                + Words.some(unreached);
            } else if (operator.protocol() < Protocol.OLDEST) {
                doubt = "; a node takes the tokens until it is upgraded, so finish the upgrade";
            }
            console.result(
                    "revoked " + String.join(", ", names) + doubt,
                    Map.of("revoked", names, "unreached", unreached, "tokens_may_work", !doubt.isEmpty()));
            return doubt.isEmpty() ? Exit.OK : Exit.UNKNOWN;
        }
    }

    private Duration life() {
        if (days == null || !(days > 0 && days <= MAX_DAYS)) {
            throw new BadInputException("--days must be above 0, and at most " + MAX_DAYS
                    + "; a server whose credential has expired cannot fail over, so plan its renewal");
        }
        return Duration.ofMinutes((long) Math.ceil(days * MINUTES_PER_DAY));
    }

    private boolean renews(Role role, Duration life) {
        if (renew == null) {
            return role == Role.SERVER && life.toDays() >= RENEWED_FROM_DAYS;
        }
        if (renew && (role != Role.SERVER || life.toDays() < 1)) {
            throw new BadInputException("--renew is for a server's credential that lasts a day or more");
        }
        return renew;
    }

    /** A server may have taken a reader's name since, and must not be revoked with it. Nor is a reader revoked as a server. */
    private static String holderToRevoke(Role role, String name, Operator operator, Issuer issuer) {
        boolean isServer = issuer.hasHeardOf(name);
        if (role != Role.SERVER) {
            return isServer ? RosterView.asLabel(name) : name;
        }
        if (!isServer && operator.fetchFreshRoster() && !issuer.hasHeardOf(name)) {
            throw new BadInputException("the cluster has never had a storage server named '" + name + "'");
        }
        return name;
    }

    private void issue(Role role, List<Credential> issued, Duration life, ClusterFile file) throws IOException {
        boolean renews = renews(role, life);
        Path folder = Files.createDirectories(out.toAbsolutePath());
        var files = new TreeMap<String, String>();
        var contents = new HashMap<String, Supplier<byte[]>>();
        String expires = "";
        for (Credential ending : issued) {
            Credential credential = renews ? ending.renewableFor(life, file) : ending;
            String name = fileName(credential.name());
            contents.put(name, CredentialFile.of(file, credential)::encode);
            files.put(credential.name(), folder.resolve(name).toString());
            expires = credential.expiry().toString();
        }
        PrivateFile.rewriteAll(folder, contents);
        String written = files.size() == 1 ? files.firstEntry().getValue() : files.size() + " credentials in " + folder;
        console.result(
                "wrote " + written + (files.isEmpty() ? "" : ", good until " + expires)
                        + (renews ? "; an agent renews its own until it is revoked" : ""),
                Map.of("files", files, "key", file.keys().activeId(), "expires", expires, "renews", renews));
    }

    /** A name is any text, and must not reach outside the folder. The encoder leaves no '~', so no two names meet. */
    private static String fileName(String holder) {
        String whole = URLEncoder.encode(holder, StandardCharsets.UTF_8);
        if (whole.length() + SUFFIX.length() <= MAX_FILE_NAME) {
            return whole + SUFFIX;
        }
        String end = "~" + Long.toHexString(Names.hash(holder)) + SUFFIX;
        return whole.substring(0, MAX_FILE_NAME - end.length()) + end;
    }

    private int list(@Nullable Role chosenRole) throws IOException {
        Instant until = days == null ? Instant.MAX : Instant.now().plus(life());
        try (Operator operator = cluster.operator()) {
            Holders seen = Holders.seenBy(operator.members().nodes(), operator);
            List<Holders.Holder> shown = seen.all().stream()
                    .filter(each -> chosenRole == null || chosenRole.label().equals(each.role()))
                    .filter(each -> names.isEmpty() || names.contains(String.valueOf(each.name())))
                    .filter(each -> Instant.parse(each.expires()).isBefore(until))
                    .toList();
            console.lines(
                    shown.stream().map(CredentialCommand::line).toList(),
                    Map.of("credentials", shown, "unheard_servers", seen.unheard(), "silent_nodes", seen.silent()));
            if (!seen.unheard().isEmpty()) {
                console.note("these servers have shown no credential in the last " + HolderLog.KEPT_MINUTES
                        + " minutes: " + Words.some(seen.unheard()));
            }
            if (!seen.silent().isEmpty()) {
                console.note("some may be missing, as these nodes are silent: " + Words.some(seen.silent()));
            }
        }
        return Exit.OK;
    }

    private static String line(Holders.Holder holder) {
        return holder.who() + ": key " + holder.key() + ", expires " + holder.expires() + ", heard " + holder.quietS()
                + " s ago" + (holder.refused() == null ? "" : ", refused as " + holder.refused());
    }
}
