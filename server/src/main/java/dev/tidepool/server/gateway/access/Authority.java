package dev.tidepool.server.gateway.access;

import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.PrivateFile;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's own certificate authority. Each node issues itself a certificate at every start, and callers trust one file.
 * Name constraints keep whoever steals its key from posing as any other site to those callers. Java ignores those of the
 * certificate that it trusts. So that one is a root's, whose key no node has, and the nodes' authority is below it.
 */
public record Authority(PrivateKey key, X509Certificate certificate) {
    /** RFC 5280's "no expiry". Dates from a clock would outlast its being wrong, so certificates have none. */
    private static final Instant NO_EXPIRY = Instant.parse("9999-12-31T23:59:59Z");

    private static final int SERIAL_BITS = 127;
    private static final SecureRandom RANDOM = new SecureRandom();

    public static boolean isBeside(Path clusterFile) {
        return Files.isReadable(keyFile(clusterFile));
    }

    /** The secret, which only nodes need. */
    public static Path keyFile(Path clusterFile) {
        return Path.of(clusterFile + ".authority");
    }

    /** The root's secret, which only a change of names needs. */
    public static Path rootFile(Path clusterFile) {
        return Path.of(clusterFile + ".root");
    }

    /** The public part, for callers to trust. */
    public static Path certificateFile(Path clusterFile) {
        return Path.of(clusterFile + ".crt");
    }

    /** Every node's certificate has this name, which resolves nowhere. A caller can ask for it in place of a host's. */
    public static String nameOf(long clusterId) {
        return Long.toHexString(clusterId) + ".tidepool.internal";
    }

    /** The given names, and the host of each {@code host:port} that they do not cover. */
    public static List<String> namesFor(List<String> given, List<String> addresses) {
        NameConstraints covered = PermittedNames.of(
                Stream.concat(given.stream(), Stream.of(nameOf(0))).toList());
        Stream<String> hosts =
                addresses.stream().map(address -> AddressBook.parse(address).getHostString());
        return Stream.concat(given.stream(), hosts.distinct().filter(host -> !PermittedNames.permits(covered, host)))
                .toList();
    }

    /**
     * Writes an authority's three files beside the cluster file. It can sign only for these domains, addresses and ranges.
     *
     * @param earlier the authority whose key is kept, so that certificates that are in use stay good. So is its root's.
     *     One from before 0.9.0 stays its own root, since callers would refuse its running nodes under another
     * @throws IllegalArgumentException if a name is none of those
     */
    public static void create(Path clusterFile, long clusterId, Collection<String> names, @Nullable Authority earlier)
            throws IOException {
        if (earlier == null) {
            write(clusterFile, clusterId, names, newKeyPair(), newKeyPair());
        } else {
            write(clusterFile, clusterId, names, earlier.pair(), earlier.isRoot() ? null : earlier.root(clusterFile));
        }
    }

    /** The same under a new root, which callers can trust only once the nodes have restarted. */
    public void createUnderNewRoot(Path clusterFile, long clusterId, Collection<String> names) throws IOException {
        write(clusterFile, clusterId, names, pair(), newKeyPair());
    }

    private static void write(
            Path clusterFile, long clusterId, Collection<String> names, KeyPair own, @Nullable KeyPair root)
            throws IOException {
        var permitted = new ArrayList<>(names);
        permitted.add(nameOf(clusterId));
        NameConstraints limits = PermittedNames.of(permitted);
        var name = new X500Principal("CN=Tidepool cluster " + Long.toHexString(clusterId));
        var topName = root == null ? name : new X500Principal("CN=Tidepool root " + Long.toHexString(clusterId));
        KeyPair top = root == null ? own : root;
        try {
            X509Certificate certificate = sign(draftOfIssuer(topName, top, name, own, 0, limits), top.getPrivate());
            X509Certificate trusted = certificate;
            if (root != null) {
                trusted = sign(draftOfIssuer(topName, top, topName, top, 1, limits), top.getPrivate());
                new Authority(top.getPrivate(), trusted).save(rootFile(clusterFile));
            }
            new Authority(own.getPrivate(), certificate).save(keyFile(clusterFile));
            Files.writeString(certificateFile(clusterFile), pem(trusted));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot make a certificate authority: " + e.getMessage(), e);
        }
    }

    private static X509v3CertificateBuilder draftOfIssuer(
            X500Principal issuer,
            KeyPair ofIssuer,
            X500Principal name,
            KeyPair own,
            int levelsBelow,
            NameConstraints limits)
            throws GeneralSecurityException, IOException {
        return draft(issuer, ofIssuer.getPublic(), name, own.getPublic(), NO_EXPIRY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(levelsBelow))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
                .addExtension(Extension.nameConstraints, true, limits);
    }

    private void save(Path file) throws IOException {
        String secret = pem(new JcaPKCS8Generator(key, null)) + pem(certificate);
        PrivateFile.rewrite(file, secret.getBytes(StandardCharsets.UTF_8));
    }

    /** Whether callers trust this very key, as they do if it is from before 0.9.0. */
    public boolean isRoot() {
        return certificate.getSubjectX500Principal().equals(certificate.getIssuerX500Principal());
    }

    private KeyPair pair() {
        return new KeyPair(certificate.getPublicKey(), key);
    }

    private KeyPair root(Path clusterFile) throws IOException {
        Path file = rootFile(clusterFile);
        if (!Files.exists(file)) {
            throw new IOException("changing the names needs " + file
                    + ", which `tidepool init` wrote. If that is lost, give --new-root");
        }
        KeyPair root = readFrom(file).pair();
        try {
            certificate.verify(root.getPublic());
        } catch (GeneralSecurityException e) {
            throw new IOException(file + " is not the root of " + keyFile(clusterFile), e);
        }
        return root;
    }

    public static Authority read(Path clusterFile) throws IOException {
        Path file = keyFile(clusterFile);
        if (!Files.exists(file)) {
            throw new IOException("TLS needs " + file + ", which `tidepool init` wrote beside the cluster file,"
                    + " or --tls-cert and --tls-key");
        }
        return readFrom(file);
    }

    private static Authority readFrom(Path file) throws IOException {
        try (var pem = new PEMParser(new StringReader(PrivateFile.readSecret(file)))) {
            if (pem.readObject() instanceof PrivateKeyInfo key
                    && pem.readObject() instanceof X509CertificateHolder own) {
                return new Authority(
                        new JcaPEMKeyConverter().getPrivateKey(key),
                        new JcaX509CertificateConverter().getCertificate(own));
            }
            throw new IOException(file + " does not hold a key and then a certificate");
        } catch (GeneralSecurityException e) {
            throw new IOException(file + " is damaged: " + e.getMessage(), e);
        }
    }

    /** An authority from before 0.4.0 has no constraints. */
    public boolean permits(String host) {
        NameConstraints constraints = constraints();
        return constraints == null || PermittedNames.permits(constraints, host);
    }

    /** The domains and ranges to which it is constrained, if any. */
    public List<String> names() {
        NameConstraints constraints = constraints();
        return constraints == null ? List.of() : PermittedNames.listedIn(constraints);
    }

    /** A new key for a TLS server, which never leaves memory, certified for the cluster's name and the permitted hosts. */
    public KeyManager serverFor(List<String> hosts, long clusterId) throws IOException {
        try {
            KeyPair pair = newKeyPair();
            String clusterName = nameOf(clusterId);
            return new NodeCertificates(
                    pair.getPrivate(),
                    clusterName,
                    certify(pair.getPublic(), Stream.of(clusterName)),
                    certify(pair.getPublic(), Stream.concat(hosts.stream().distinct(), Stream.of(clusterName))));
        } catch (GeneralSecurityException | OperatorCreationException | IllegalArgumentException e) {
            throw new IOException("cannot issue a certificate for " + hosts.get(0) + ": " + e.getMessage(), e);
        }
    }

    private List<X509Certificate> certify(PublicKey node, Stream<String> wanted)
            throws GeneralSecurityException, OperatorCreationException, IOException {
        // One name outside the constraints would void the whole certificate.
        GeneralName[] names =
                wanted.filter(this::permits).map(PermittedNames::nameOf).toArray(GeneralName[]::new);
        X509v3CertificateBuilder draft = draft(
                        certificate.getSubjectX500Principal(),
                        certificate.getPublicKey(),
                        new X500Principal("O=Tidepool node"),
                        node,
                        certificate.getNotAfter().toInstant())
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        X509Certificate own = sign(draft, key);
        return isRoot() ? List.of(own) : List.of(own, certificate);
    }

    private @Nullable NameConstraints constraints() {
        byte[] extension = certificate.getExtensionValue(Extension.nameConstraints.getId());
        return extension == null
                ? null
                : NameConstraints.getInstance(
                        ASN1OctetString.getInstance(extension).getOctets());
    }

    /** Shows no secret. */
    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }

    private static KeyPair newKeyPair() {
        try {
            var generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has the curve P-256", e);
        }
    }

    private static X509v3CertificateBuilder draft(
            X500Principal issuer, PublicKey ofIssuer, X500Principal subject, PublicKey key, Instant until)
            throws GeneralSecurityException, IOException {
        var ids = new JcaX509ExtensionUtils();
        Date from = Date.from(Instant.EPOCH);
        return new JcaX509v3CertificateBuilder(
                        issuer, new BigInteger(SERIAL_BITS, RANDOM), from, Date.from(until), subject, key)
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
                .addExtension(Extension.authorityKeyIdentifier, false, ids.createAuthorityKeyIdentifier(ofIssuer))
                .addExtension(Extension.subjectKeyIdentifier, false, ids.createSubjectKeyIdentifier(key));
    }

    private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws GeneralSecurityException, OperatorCreationException {
        return new JcaX509CertificateConverter()
                .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    }

    private static String pem(Object value) throws IOException {
        var text = new StringWriter();
        try (var writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        return text.toString();
    }
}
