package dev.tidepool.sim.check;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Claims;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.Wires;
import dev.tidepool.sim.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Each decided command was first proposed by a party that had the right: one with the cluster key, or a server that has
 * a copy and whose revocation had not succeeded. Whoever only finishes another's value is not its author.
 */
public final class CredentialJudge {
    private final World world;
    private final Map<Claims, BooleanSupplier> revoked = new HashMap<>();
    private final Map<Proposal, Author> authors = new HashMap<>();
    private final Set<Epoch> rightlyClaimed = new HashSet<>();
    private final Set<Long> retried = new HashSet<>();

    private record Proposal(long cell, long slot, Command command) {}

    private record Epoch(long cell, long epoch, @Nullable String secondary) {}

    private record Author(@Nullable Claims credential, boolean wasRevoked) {}

    public CredentialJudge(World world, Chronicle chronicle) {
        this.world = world;
        world.wires.watch(this::sent);
        chronicle.listen((before, value, after) -> decided(before, value));
    }

    /** An operator was told that the credential has ended, for as long as the condition holds. */
    public void revoked(Claims credential, BooleanSupplier holds) {
        revoked.merge(credential, holds, (one, other) -> () -> one.getAsBoolean() || other.getAsBoolean());
    }

    private boolean isRevoked(@Nullable Claims credential) {
        return revoked.getOrDefault(credential, () -> false).getAsBoolean();
    }

    /** Two parties may then propose the same command, each by itself. */
    public void retried(Request.Key key) {
        retried.addAll(key.spellings());
    }

    /** Opens a request that no other party has tried. */
    public Consumer<Outcome> open(Claims credential, Action action) {
        if (!isRevoked(credential)) {
            return outcome -> {};
        }
        return outcome -> {
            world.reach("credential: a revoked one got " + outcome.reason());
            Violation.unless(
                    outcome.reason() != null || !isRevoked(credential),
                    "a revoked credential was answered: %s got %s",
                    action,
                    outcome);
        };
    }

    private void sent(Wires.Packet packet) {
        if (packet.asks(Consensus.ACCEPT)) {
            Accept accept = Accept.read(packet.requestBody());
            Claims credential = world.wires.credentialOf(packet.from());
            var author = new Author(credential, isRevoked(credential));
            for (Command command : accept.vote().value().commands()) {
                authors.putIfAbsent(new Proposal(accept.cell(), accept.slot(), command), author);
            }
        } else if (packet.asks(Consensus.PREPARE)) {
            Prepare prepare = Prepare.read(packet.requestBody());
            Claims credential = world.wires.credentialOf(packet.from());
            if (credential == null || (credential.isServer(prepare.claimant()) && !isRevoked(credential))) {
                rightlyClaimed.add(new Epoch(prepare.cell(), prepare.lastEpoch(), prepare.claimant()));
            }
        }
    }

    private void decided(CellState before, Batch value) {
        VolumeRecord record = before.record();
        for (Command command : value.commands()) {
            Author author = authors.get(new Proposal(before.cell(), before.slot() + 1, command));
            if (command.action() instanceof Action.Takeover) {
                Violation.unless(
                        rightlyClaimed.contains(new Epoch(before.cell(), record.epoch(), record.secondary())),
                        "a takeover with no good credential: after %s",
                        before);
            } else if (author != null && author.credential != null && command.id() != Command.ANONYMOUS) {
                world.reach("credential: a server's command was decided");
                Violation.unless(
                        author.credential.isServer(record.primary()) || author.credential.isServer(record.secondary()),
                        "a credential changed another's volume: %s, after %s",
                        command,
                        before);
                Violation.unless(
                        !author.wasRevoked || retried.contains(command.id()),
                        "a revoked credential wrote: %s, after %s",
                        command,
                        before);
            }
        }
    }
}
