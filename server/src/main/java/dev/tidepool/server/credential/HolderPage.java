package dev.tidepool.server.credential;

import dev.tidepool.env.Claims;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some of the credentials that one node has lately heard, in the order of {@link Use}. An empty page is the last. */
public record HolderPage(List<Sighting> sightings) implements Writable {
    /** It takes the last use of the page before, or {@link Use#FIRST}. */
    public static final Method<Use, HolderPage> METHOD =
            new Method<>(MethodCode.CREDENTIAL_HOLDERS, Use::read, HolderPage::read);

    private static final List<Denial> DENIALS = List.of(Denial.values());

    /** One credential, without its secret. */
    public record Use(Claims claims, int keyId) implements Writable {
        public static final Use FIRST = new Use(new Claims(Long.MIN_VALUE, Long.MIN_VALUE), 0);

        static final Comparator<Use> ORDER = Comparator.comparingLong((Use use) -> use.claims.holder())
                .thenComparingLong(use -> use.claims.terms())
                .thenComparingInt(Use::keyId);

        private static Use read(WireReader in) {
            long holder = in.int64();
            long terms = in.int64();
            WireReader.require(terms != Claims.NO_TERMS, "claims have no terms");
            return new Use(new Claims(holder, terms), in.upTo(Integer.MAX_VALUE));
        }

        @Override
        public void write(WireWriter out) {
            out.int64(claims.holder()).int64(claims.terms()).varint(keyId);
        }
    }

    /** When the credential was last heard, and why it is refused, if it is. */
    public record Sighting(Use use, long quietMs, @Nullable Denial refusal) implements Writable {
        private static Sighting read(WireReader in) {
            return new Sighting(Use.read(in), in.varint(), in.optional(each -> each.oneOf(DENIALS)));
        }

        @Override
        public void write(WireWriter out) {
            out.value(use).varint(quietMs).optional(refusal, (each, why) -> each.varint(DENIALS.indexOf(why)));
        }
    }

    private static HolderPage read(WireReader in) {
        return new HolderPage(in.list(Sighting::read));
    }

    @Override
    public void write(WireWriter out) {
        out.list(sightings);
    }
}
