package dev.tidepool.supervisor;

import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.bouncycastle.tls.BasicTlsPSKIdentity;
import org.bouncycastle.tls.CipherSuite;
import org.bouncycastle.tls.PSKTlsClient;
import org.bouncycastle.tls.PSKTlsServer;
import org.bouncycastle.tls.TlsClientProtocol;
import org.bouncycastle.tls.TlsPSKIdentityManager;
import org.bouncycastle.tls.TlsServerProtocol;
import org.bouncycastle.tls.crypto.TlsCrypto;
import org.bouncycastle.tls.crypto.impl.jcajce.JcaTlsCryptoProvider;
import org.jspecify.annotations.Nullable;

/**
 * Starts NBD's TLS with a pre-shared key, which the JDK's TLS lacks. Afterwards both ends are where NBD's options begin.
 * A peer that lacks the key fails the handshake.
 */
final class NbdTls {
    private static final TlsCrypto CRYPTO = new JcaTlsCryptoProvider().create(new SecureRandom());
    private static final int SUITE = CipherSuite.TLS_PSK_WITH_AES_128_GCM_SHA256;
    private static final long GREETING_MAGIC = 0x4E42444D41474943L;
    private static final int GREETING_BYTES = 18;
    private static final int OPTION_BYTES = 20;
    private static final short FIXED_NEWSTYLE = 1;
    private static final int START_TLS = 5;

    private NbdTls() {}

    /** Greets a client as a server does, and takes its flags. */
    static NbdEnd greet(NbdEnd plain) throws IOException {
        plain.send(ByteBuffer.allocate(GREETING_BYTES)
                .putLong(GREETING_MAGIC)
                .putLong(NbdOptions.OPTION_MAGIC)
                .putShort(FIXED_NEWSTYLE));
        plain.take(Integer.BYTES);
        return plain;
    }

    static NbdEnd accept(Socket client, String key) throws IOException {
        NbdEnd plain = greet(plain(client));
        if (plain.take(16).getInt(8) != START_TLS) {
            throw new IOException("a client does not begin with TLS");
        }
        plain.send(NbdOptions.reply(START_TLS, NbdOptions.ACK));
        InputStream records = buffered(client);
        var tls = new TlsServerProtocol(records, client.getOutputStream());
        var keys = new TlsPSKIdentityManager() {
            @Override
            public byte @Nullable [] getHint() {
                return null;
            }

            @Override
            public byte[] getPSK(byte[] identity) {
                return HexFormat.of().parseHex(key);
            }
        };
        tls.accept(new PSKTlsServer(CRYPTO, keys) {
            @Override
            protected int[] getSupportedCipherSuites() {
                return new int[] {SUITE};
            }
        });
        var in = new FilterInputStream(tls.getInputStream()) {
            @Override
            public int available() throws IOException {
                return super.available() + records.available();
            }
        };
        return NbdEnd.of(in, tls.getOutputStream());
    }

    static NbdEnd open(Socket server, String key) throws IOException {
        NbdEnd plain = plain(server);
        plain.take(GREETING_BYTES);
        plain.send(ByteBuffer.allocate(OPTION_BYTES)
                .putInt(FIXED_NEWSTYLE)
                .putLong(NbdOptions.OPTION_MAGIC)
                .putInt(START_TLS));
        plain.take(OPTION_BYTES);
        var tls = new TlsClientProtocol(buffered(server), server.getOutputStream());
        tls.connect(
                new PSKTlsClient(
                        CRYPTO, new BasicTlsPSKIdentity("qemu", HexFormat.of().parseHex(key))) {
                    @Override
                    protected int[] getSupportedCipherSuites() {
                        return new int[] {SUITE};
                    }
                });
        return NbdEnd.of(tls.getInputStream(), tls.getOutputStream());
    }

    private static NbdEnd plain(Socket socket) throws IOException {
        return NbdEnd.of(socket.getInputStream(), socket.getOutputStream());
    }

    private static InputStream buffered(Socket socket) throws IOException {
        return new BufferedInputStream(socket.getInputStream());
    }
}
