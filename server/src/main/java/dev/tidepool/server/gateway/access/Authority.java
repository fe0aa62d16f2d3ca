package dev.tidepool.server.gateway.access;

import dev.tidepool.transport.PrivateFile;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.net.IDN;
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
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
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

/**
 * The cluster's own certificate authority. Each node issues itself a certificate at every start, so adding a node or
 * changing its address needs no ceremony, and callers trust one file for good.
 */
public record Authority(PrivateKey key, X509Certificate certificate) {
    /** RFC 5280's "no expiry". Dates from a clock would outlast its being wrong, so certificates have none. */
    private static final Instant NO_EXPIRY = Instant.parse("9999-12-31T23:59:59Z");

    private static final int SERIAL_BITS = 127;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** The secret, which only nodes need. */
    public static Path keyFile(Path clusterFile) {
        return Path.of(clusterFile + ".authority");
    }

    /** The public part, for callers to trust. */
    public static Path certificateFile(Path clusterFile) {
        return Path.of(clusterFile + ".crt");
    }

    /** Makes a new authority, and writes its two files beside the cluster file. */
    public static void create(Path clusterFile, long clusterId) throws IOException {
        try {
            KeyPair pair = newKeyPair();
            var name = new X500Principal("CN=Tidepool cluster " + Long.toHexString(clusterId));
            X509Certificate own = sign(
                    draft(name, name, pair.getPublic(), NO_EXPIRY)
                            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
                    pair.getPrivate());
            String secret = pem(new JcaPKCS8Generator(pair.getPrivate(), null)) + pem(own);
            PrivateFile.replace(keyFile(clusterFile), secret.getBytes(StandardCharsets.UTF_8));
            Files.writeString(certificateFile(clusterFile), pem(own));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot make a certificate authority: " + e.getMessage(), e);
        }
    }

    public static Authority read(Path clusterFile) throws IOException {
        Path file = keyFile(clusterFile);
        if (!Files.exists(file)) {
            throw new IOException("TLS needs " + file + ", which `tidepool init` wrote beside the cluster file,"
                    + " or --tls-cert and --tls-key");
        }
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

    /** A TLS server with a new key that never leaves memory, certified for a host name or IP address. */
    public SslContextBuilder serverFor(String host) throws IOException {
        try {
            KeyPair pair = newKeyPair();
            byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
            var name = address != null
                    ? new GeneralName(GeneralName.iPAddress, new DEROctetString(address))
                    : new GeneralName(GeneralName.dNSName, IDN.toASCII(host));
            X509v3CertificateBuilder draft = draft(
                            certificate.getSubjectX500Principal(),
                            new X500Principal("O=Tidepool node"),
                            pair.getPublic(),
                            certificate.getNotAfter().toInstant())
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(name))
                    .addExtension(
                            Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()));
            return SslContextBuilder.forServer(pair.getPrivate(), sign(draft, key));
        } catch (GeneralSecurityException | OperatorCreationException | IllegalArgumentException e) {
            throw new IOException("cannot issue a certificate for " + host + ": " + e.getMessage(), e);
        }
    }

    /** Shows no secret. */
    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }

    private static KeyPair newKeyPair() throws GeneralSecurityException {
        var generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder draft(
            X500Principal issuer, X500Principal subject, PublicKey key, Instant until)
            throws GeneralSecurityException, IOException {
        Date from = Date.from(Instant.EPOCH);
        return new JcaX509v3CertificateBuilder(
                        issuer, new BigInteger(SERIAL_BITS, RANDOM), from, Date.from(until), subject, key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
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
