package dev.tidepool.supervisor;

import dev.tidepool.topology.Names;
import dev.tidepool.transport.Hmac;
import dev.tidepool.transport.PairKeys;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/**
 * Encrypts one party's notes, and opens those that it gets. Each bears a stamp from its sender's clock, and repeats the
 * last that the sender heard from the receiver. So a receiver judges a note's age by its own clock. Thread-safe.
 */
final class Seals {
    static final long FRESH_NS = TimeUnit.SECONDS.toNanos(4);

    /** A rotation has two keys in use. */
    private static final int MAX_COPIES = 2;

    private static final int TAG_BYTES = 16;

    /** It follows each note. Release 0.8.0 neither sends nor reads it. */
    private static final int EDITION = 1;

    private static final ObjectReader NOTES =
            Json.MAPPER.readerFor(Note.class).with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

    /** Finding one costs more than a note's encryption. */
    private static final ThreadLocal<@Nullable Cipher> CIPHERS = new ThreadLocal<>();

    private final String me;
    private final Keys keys;
    private final LongSupplier clockNs;
    private final SecureRandom random = new SecureRandom();

    /** Makes the stamps of an earlier process stale. */
    private final long offset = random.nextLong();

    /** Each sender's last fresh letter, whose stamp is repeated to it. */
    private final Map<String, Letter> newest = new HashMap<>();

    /** The last of each topic, the oldest first. One goes once it would be refused for its age anyway. */
    private final Map<Topic, Letter> taken = new LinkedHashMap<>();

    /** Datagrams pass each other, and a note tells all that an earlier one of its topic did. No other outdates it. */
    private record Topic(String from, String volume, Class<?> kind) {}

    /** The secrets that this party shares with others. Neither call waits. */
    interface Keys {
        List<Bytes> sharedWith(String party);

        void doubt(String party);
    }

    /** A note that its sender really wrote. It is {@code fresh} if it is recent, and later than all of its topic. */
    record Letter(String from, Bytes key, long stamp, long heard, boolean fresh, boolean ofLastRelease, Note note) {
        /** A host asks where a volume under its prefix is served, and says nothing else. No server may ask that. */
        boolean fitsSender() {
            return from.startsWith(PairKeys.HOST) == (note instanceof Note.Where)
                    && note.volume().startsWith(PairKeys.prefixOf(from));
        }

        /** Stamps of two processes cannot be compared, but a later process has heard more. */
        boolean follows(@Nullable Letter last) {
            return last == null || (heard == last.heard ? stamp - last.stamp : heard - last.heard) > 0;
        }
    }

    Seals(String me, Keys keys, LongSupplier clockNs) {
        this.me = me;
        this.keys = keys;
        this.clockNs = clockNs;
    }

    /** It is null until there is a key. The other party may lack the latest, so the note is sealed under each. */
    synchronized byte @Nullable [] seal(String to, Note note) {
        Letter last = newest.get(to);
        return seal(keys.sharedWith(to), last == null ? 0 : last.stamp(), note);
    }

    /** The answer is fresh even if the letter was not. No earlier key opens it, as it may hold the key to a gate. */
    byte @Nullable [] answer(Letter letter, Note note) {
        return keys.sharedWith(letter.from()).contains(letter.key())
                ? seal(List.of(letter.key()), letter.stamp(), note)
                : null;
    }

    /** When this party sent the last note that the letter's sender had heard. */
    long askedNs(Letter letter) {
        return letter.heard() - offset;
    }

    /** It is null for anything forged, damaged or meant for another. */
    synchronized @Nullable Letter open(byte[] datagram) {
        try {
            var in = new WireReader(datagram);
            String from = in.text();
            Bytes salt = in.bytes();
            List<Bytes> copies = copiesIn(in);
            for (Bytes key : keys.sharedWith(from)) {
                for (Bytes sealed : copies) {
                    byte[] plain = crypt(Cipher.DECRYPT_MODE, key, from, salt, sealed.toArray());
                    if (plain.length > 0) {
                        return read(from, key, new WireReader(plain));
                    }
                }
            }
            keys.doubt(from);
            return null;
        } catch (MalformedException | JacksonException | IllegalArgumentException malformed) {
            return null;
        }
    }

    private static List<Bytes> copiesIn(WireReader in) {
        var copies = new ArrayList<Bytes>();
        do {
            Bytes sealed = in.bytes();
            WireReader.require(sealed.size() > TAG_BYTES, "a note is too short");
            copies.add(sealed);
        } while (in.hasMore() && copies.size() < MAX_COPIES);
        return copies;
    }

    static Note decode(byte[] json) {
        Note note = NOTES.readValue(json);
        Names.check("volume", note == null ? "" : note.volume());
        return note;
    }

    private Letter read(String from, Bytes key, WireReader in) {
        long stamp = in.int64();
        long heard = in.int64();
        Note note = decode(in.bytes().toArray());
        boolean old = !in.hasMore();
        var letter = new Letter(from, key, stamp, heard, true, old, note);
        var topic = new Topic(from, note.volume(), note.getClass());
        if (!isRecent(letter) || !letter.follows(taken.get(topic))) {
            return new Letter(from, key, stamp, heard, false, old, note);
        }
        taken.remove(topic);
        taken.put(topic, letter);
        for (var oldest = taken.values().iterator(); oldest.hasNext() && !isRecent(oldest.next()); ) {
            oldest.remove();
        }
        if (letter.follows(newest.get(from))) {
            newest.put(from, letter);
        }
        return letter;
    }

    private boolean isRecent(Letter letter) {
        return Long.compareUnsigned(stamp() - letter.heard(), FRESH_NS) < 0;
    }

    private byte @Nullable [] seal(List<Bytes> shared, long heard, Note note) {
        if (shared.isEmpty()) {
            return null;
        }
        var drawn = new byte[TAG_BYTES];
        random.nextBytes(drawn);
        Bytes salt = Bytes.wrap(drawn);
        var plain = new WireWriter()
                .int64(stamp())
                .int64(heard)
                .bytes(Bytes.wrap(Json.MAPPER.writeValueAsBytes(note)))
                .varint(EDITION);
        var out = new WireWriter().text(me).bytes(salt);
        shared.stream()
                .limit(MAX_COPIES)
                .forEach(key -> out.bytes(Bytes.wrap(crypt(Cipher.ENCRYPT_MODE, key, me, salt, plain.toArray()))));
        return out.toArray();
    }

    private long stamp() {
        return clockNs.getAsLong() + offset;
    }

    /** Each note has a key of its own, so the nonce can be fixed. The result is empty if the tag is wrong. */
    private static byte[] crypt(int mode, Bytes shared, String from, Bytes salt, byte[] input) {
        byte[] key = Hmac.of(
                shared.toArray(), new WireWriter().text(from).bytes(salt).toArray());
        try {
            Cipher cipher = CIPHERS.get();
            if (cipher == null) {
                cipher = Cipher.getInstance("AES/GCM/NoPadding");
                CIPHERS.set(cipher);
            }
            cipher.init(mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(Byte.SIZE * TAG_BYTES, new byte[12]));
            return cipher.doFinal(input);
        } catch (AEADBadTagException forged) {
            return new byte[0];
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES-GCM", e);
        }
    }
}
