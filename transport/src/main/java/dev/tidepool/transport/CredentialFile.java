package dev.tidepool.transport;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.transport.ClusterFile.Seed;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/** What a storage server or host has in place of the cluster file. */
public record CredentialFile(long clusterId, Credential credential, List<Seed> seeds, List<String> removed)
        implements AccessFile {
    static final String ROLE = "role";
    private static final String PREFIX = "prefix";
    private static final String RENEWAL = "renewal";

    public CredentialFile {
        if (seeds.isEmpty()) {
            throw new IllegalArgumentException("a credential needs at least one seed node");
        }
        seeds = List.copyOf(seeds);
        removed = List.copyOf(removed);
    }

    public static CredentialFile of(ClusterFile cluster, Credential credential) {
        return new CredentialFile(cluster.clusterId(), credential, cluster.seeds(), cluster.removed());
    }

    /** The storage server's name, or the reader's label. */
    public String name() {
        return credential.name();
    }

    public CredentialFile with(Credential other) {
        return new CredentialFile(clusterId, other, seeds, removed);
    }

    @Override
    public CredentialFile withSeeds(List<Seed> newSeeds) {
        return new CredentialFile(clusterId, credential, newSeeds, removed);
    }

    @Override
    public Credential secrets() {
        return credential;
    }

    /** Writes or replaces the file in one step, with mode 0600. */
    public void write(Path file) throws IOException {
        PrivateFile.replace(file, encode());
    }

    public byte[] encode() {
        Claims claims = credential.claims();
        String own = ROLE + "=" + claims.role().label() + "\n"
                + "name=" + AccessFields.escaped(name()) + "\n"
                + (claims.isBound() ? PREFIX + "=" + AccessFields.escaped(claims.prefix()) + "\n" : "")
                + "generation=" + claims.generation() + "\n"
                + "expires=" + credential.expiry() + "\n"
                + "key=" + credential.keyId() + "\n"
                + "secret="
                + Base64.getEncoder().encodeToString(credential.secret().toArray()) + "\n"
                + (credential.permit().equals(RenewalPermit.NONE)
                        ? ""
                        : RENEWAL + "=" + credential.permit().text() + "\n");
        return AccessFields.encode("A Tidepool credential. Keep it secret. Only the seeds may be edited.", this, own);
    }

    static CredentialFile parse(AccessFields fields) {
        Role role = Arrays.stream(Role.values())
                .filter(each -> each.label().equals(fields.get(ROLE)))
                .findAny()
                .orElseThrow(
                        () -> new IllegalArgumentException("the role must be server, reader, provisioner or backup"));
        Instant expiry;
        try {
            expiry = Instant.parse(fields.get("expires"));
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException("'expires' is not a time", e);
        }
        String name = fields.verbatim("name");
        var credential = new Credential(
                name,
                Claims.of(role, name, Long.parseLong(fields.get("generation")), expiry.getEpochSecond())
                        .within(fields.has(PREFIX) ? fields.verbatim(PREFIX) : ""),
                Integer.parseInt(fields.get("key")),
                Bytes.wrap(Base64.getDecoder().decode(fields.get("secret"))),
                fields.has(RENEWAL) ? RenewalPermit.parse(fields.get(RENEWAL)) : RenewalPermit.NONE);
        return new CredentialFile(fields.clusterId(), credential, fields.seeds(), fields.removed());
    }
}
