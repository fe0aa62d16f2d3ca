package dev.tidepool.server.gateway.access;

import io.netty.util.NetUtil;
import java.math.BigInteger;
import java.net.IDN;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.NameConstraintValidatorException;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.asn1.x509.PKIXNameConstraintValidator;

/** The name constraints of a cluster's {@link Authority}: host names with all below them, addresses, and ranges. */
final class PermittedNames {
    private static final String DOMAIN = "[a-z0-9_-]+(\\.[a-z0-9_-]+)*";

    private PermittedNames() {}

    /** A kind of name that has no constraint is free, so with no address among the names all addresses are excluded. */
    static NameConstraints of(Collection<String> names) {
        GeneralSubtree[] permitted =
                names.stream().distinct().map(PermittedNames::subtree).toArray(GeneralSubtree[]::new);
        boolean anyAddress =
                Arrays.stream(permitted).anyMatch(each -> each.getBase().getTagNo() == GeneralName.iPAddress);
        return new NameConstraints(
                permitted, anyAddress ? null : new GeneralSubtree[] {subtree("0.0.0.0/0"), subtree("::/0")});
    }

    /** The permitted names, as {@link #of} takes them. */
    static List<String> listedIn(NameConstraints constraints) {
        return Arrays.stream(constraints.getPermittedSubtrees())
                .map(GeneralSubtree::getBase)
                .map(name -> name.getTagNo() == GeneralName.iPAddress
                        ? rangeOf(ASN1OctetString.getInstance(name.getName()).getOctets())
                        : name.getName().toString())
                .toList();
    }

    private static String rangeOf(byte[] withMask) {
        int half = withMask.length / 2;
        return NetUtil.bytesToIpAddress(withMask, 0, half) + "/" + new BigInteger(1, withMask, half, half).bitCount();
    }

    static GeneralName nameOf(String host) {
        byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
        return address != null
                ? new GeneralName(GeneralName.iPAddress, new DEROctetString(address))
                : new GeneralName(GeneralName.dNSName, IDN.toASCII(host).toLowerCase(Locale.ROOT));
    }

    static boolean permits(NameConstraints constraints, String host) {
        var validator = new PKIXNameConstraintValidator();
        validator.intersectPermittedSubtree(constraints.getPermittedSubtrees());
        for (GeneralSubtree excluded :
                Objects.requireNonNullElse(constraints.getExcludedSubtrees(), new GeneralSubtree[0])) {
            validator.addExcludedSubtree(excluded);
        }
        try {
            validator.checkPermitted(nameOf(host));
            validator.checkExcluded(nameOf(host));
            return true;
        } catch (NameConstraintValidatorException outside) {
            return false;
        }
    }

    private static GeneralSubtree subtree(String text) {
        String[] parts = text.split("/", 2);
        byte[] address = NetUtil.createByteArrayFromIpAddressString(parts[0]);
        if (address == null && IDN.toASCII(text).toLowerCase(Locale.ROOT).matches(DOMAIN)) {
            return new GeneralSubtree(nameOf(text));
        }
        int all = address == null ? 0 : address.length * Byte.SIZE;
        int bits = parts.length == 1 ? all : parts[1].matches("[0-9]{1,3}") ? Integer.parseInt(parts[1]) : all + 1;
        if (address == null || bits > all) {
            throw new IllegalArgumentException(
                    "'" + text + "' is not a domain, an address, or a range such as 10.1.0.0/16");
        }
        var withMask = new byte[2 * address.length];
        for (int i = 0; i < address.length; i++) {
            withMask[address.length + i] = (byte) (0xFF00 >> Math.max(0, Math.min(Byte.SIZE, bits - i * Byte.SIZE)));
            withMask[i] = (byte) (address[i] & withMask[address.length + i]);
        }
        return new GeneralSubtree(new GeneralName(GeneralName.iPAddress, new DEROctetString(withMask)));
    }
}
