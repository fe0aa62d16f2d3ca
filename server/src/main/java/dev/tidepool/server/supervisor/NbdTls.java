package dev.tidepool.server.supervisor;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.bouncycastle.tls.BasicTlsPSKIdentity;
import org.bouncycastle.tls.CipherSuite;
import org.bouncycastle.tls.PSKTlsClient;
import org.bouncycastle.tls.TlsClientProtocol;
import org.bouncycastle.tls.crypto.TlsCrypto;
import org.bouncycastle.tls.crypto.impl.jcajce.JcaTlsCryptoProvider;

/** Starts NBD's TLS with a pre-shared key, on behalf of a host that speaks plain NBD. The JDK's TLS has no such keys. */
final class NbdTls {
    private static final TlsCrypto CRYPTO = new JcaTlsCryptoProvider().create(new SecureRandom());
    private static final int GREETING_BYTES = 18;
    private static final int OPTION_BYTES = 20;
    private static final int START_TLS = 5;

    private NbdTls() {}

    /** Afterwards both ends are where NBD's options begin. A server that lacks the key fails the handshake. */
    static TlsClientProtocol start(Socket host, Socket server, String key) throws IOException {
        host.getOutputStream().write(take(server, GREETING_BYTES));
        ByteBuffer flagsAndOption = ByteBuffer.allocate(OPTION_BYTES)
                .put(take(host, Integer.BYTES))
                .put("IHAVEOPT".getBytes(StandardCharsets.US_ASCII))
                .putInt(START_TLS);
        server.getOutputStream().write(flagsAndOption.array());
        take(server, OPTION_BYTES);
        var tls = new TlsClientProtocol(server.getInputStream(), server.getOutputStream());
        tls.connect(
                new PSKTlsClient(
                        CRYPTO, new BasicTlsPSKIdentity("qemu", HexFormat.of().parseHex(key))) {
                    @Override
                    protected int[] getSupportedCipherSuites() {
                        return new int[] {CipherSuite.TLS_PSK_WITH_AES_128_GCM_SHA256};
                    }
                });
        return tls;
    }

    private static byte[] take(Socket from, int count) throws IOException {
        var bytes = new byte[count];
        new DataInputStream(from.getInputStream()).readFully(bytes);
        return bytes;
    }
}
