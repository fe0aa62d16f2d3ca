package dev.tidepool.sim.check;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Claims;
import dev.tidepool.lead.Item;
import dev.tidepool.lead.Lead;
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
 * Each decided command was asked for by a party that had the right: one with the cluster key, or a server that has a copy
 * and whose revocation had not succeeded when it asked. A leader only runs the try, and is not its author.
 */
public final class CredentialJudge {
    private final World world;
    private final Map<Claims, BooleanSupplier> revoked = new HashMap<>();
    private final Map<Long, Set<Author>> authors = new HashMap<>();

    private record Author(@Nullable Claims credential, boolean wasRevoked) {
        boolean mayWrite(VolumeRecord record) {
            return credential == null
                    || credential.isServer(record.primary())
                    || credential.isServer(record.secondary());
        }
    }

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
        if (packet.asks(Lead.TRY)) {
            for (Item item : Lead.TRY.request().apply(packet.requestBody()).items()) {
                Request.Key key = item.request().key();
                if (key != null) {
                    key.spellings().forEach(id -> noteAuthor(id, packet));
                }
            }
        } else if (packet.asks(Consensus.ACCEPT) && world.wires.credentialOf(packet.from()) != null) {
            Accept.read(packet.requestBody()).vote().value().commands().forEach(each -> noteAuthor(each.id(), packet));
        }
    }

    private void noteAuthor(long id, Wires.Packet packet) {
        Claims credential = world.wires.credentialOf(packet.from());
        authors.computeIfAbsent(id, first -> new HashSet<>()).add(new Author(credential, isRevoked(credential)));
    }

    private void decided(CellState before, Batch value) {
        for (Command command : value.commands()) {
            Violation.unless(!(command.action() instanceof Action.Takeover), "nobody claimed a takeover: %s", before);
            Set<Author> asked = authors.get(command.id());
            if (asked == null) {
                continue;
            }
            if (asked.stream().allMatch(author -> author.credential != null)) {
                world.reach("credential: a server's command was decided");
            }
            Violation.unless(
                    asked.stream().anyMatch(author -> author.mayWrite(before.record())),
                    "a credential changed another's volume: %s, after %s",
                    command,
                    before);
            Violation.unless(
                    asked.stream().anyMatch(author -> !author.wasRevoked),
                    "a revoked credential wrote: %s, after %s",
                    command,
                    before);
        }
    }
}
