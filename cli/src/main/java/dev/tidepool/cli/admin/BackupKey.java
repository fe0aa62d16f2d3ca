package dev.tidepool.cli.admin;

import com.google.crypto.tink.StreamingAead;
import com.google.crypto.tink.subtle.AesGcmHkdfStreaming;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.env.Role;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.Credential;
import dev.tidepool.transport.CredentialFile;
import dev.tidepool.transport.Hmac;
import dev.tidepool.transport.KeyRing;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a backup is encrypted with: a secret of the credential that took it. The cluster file derives that again, also
 * from a retired key, so there is no further secret to lose. See journal/safe-defaults.md.
 */
public final class BackupKey {
    private static final int KEY_BYTES = 32;
    private static final int SEGMENT_BYTES = 1 << 16;

    private final long clusterId;
    private final Credential credential;

    /** Which credential that is. It precedes the ciphertext, and {@code check} tells a wrong key from damage. */
    record Label(long clusterId, String name, long generation, long expirySeconds, int keyId, Bytes check)
            implements Writable {
        static Label read(WireReader in) {
            return new Label(in.int64(), in.text(), in.varint(), in.varint(), in.int8(), in.bytes());
        }

        @Override
        public void write(WireWriter out) {
            out.int64(clusterId)
                    .text(name)
                    .varint(generation)
                    .varint(expirySeconds)
                    .int8(keyId)
                    .bytes(check);
        }
    }

    private BackupKey(long clusterId, Credential credential) {
        this.clusterId = clusterId;
        this.credential = credential;
    }

    public static BackupKey of(AccessFile access) {
        return new BackupKey(
                access.clusterId(),
                access instanceof CredentialFile own
                        ? own.credential()
                        : Credential.issue((ClusterFile) access, Role.BACKUP, "backup", 0, Instant.now()));
    }

    static BackupKey of(Label label, AccessFile access, String backup) {
        BackupKey key = access instanceof ClusterFile cluster ? derived(label, cluster) : of(access);
        if (key == null || !key.label().equals(label)) {
            throw new BadInputException(backup + " is encrypted, and this cluster file or credential does not open it."
                    + " Give --key with the file of the cluster " + Long.toHexString(label.clusterId)
                    + " that has key " + label.keyId + ", or with the credential that took the backup");
        }
        return key;
    }

    private static @Nullable BackupKey derived(Label label, ClusterFile cluster) {
        KeyRing ring = cluster.keys();
        Bytes key = ring.keys().getOrDefault(label.keyId, ring.retired().get(label.keyId));
        if (key == null) {
            return null;
        }
        ClusterFile then = cluster.withKeys(new KeyRing(label.keyId, Map.of(label.keyId, key), Map.of()));
        Instant expiry = Instant.ofEpochSecond(label.expirySeconds);
        return new BackupKey(
                cluster.clusterId(), Credential.issue(then, Role.BACKUP, label.name, label.generation, expiry));
    }

    Label label() {
        return new Label(
                clusterId,
                credential.name(),
                credential.claims().generation(),
                credential.claims().expirySeconds(),
                credential.keyId(),
                Bytes.wrap(secretFor("the check of a backup's key")));
    }

    /** Only closing the result ends the ciphertext. */
    OutputStream encrypting(OutputStream out) throws IOException {
        try {
            return cipher().newEncryptingStream(out, label().encode());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES-GCM", e);
        }
    }

    InputStream decrypting(InputStream in) throws IOException {
        try {
            return cipher().newDecryptingStream(in, label().encode());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES-GCM", e);
        }
    }

    private StreamingAead cipher() throws GeneralSecurityException {
        return new AesGcmHkdfStreaming(secretFor("the key of a backup"), "HmacSha256", KEY_BYTES, SEGMENT_BYTES, 0);
    }

    private byte[] secretFor(String purpose) {
        return Hmac.of(credential.secret().toArray(), ("tidepool: " + purpose).getBytes(StandardCharsets.US_ASCII));
    }
}
