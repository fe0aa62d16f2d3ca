package dev.tidepool.server.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.concurrent.Executor;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/**
 * The TLS of a port, which offers HTTP/2 and HTTP/1.1.
 *
 * @param required whether nothing is answered in the clear
 */
public record Tls(SslContext context, boolean required) {

    private static final ApplicationProtocolConfig ALPN = new ApplicationProtocolConfig(
            ApplicationProtocolConfig.Protocol.ALPN,
            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
            ApplicationProtocolNames.HTTP_2,
            ApplicationProtocolNames.HTTP_1_1);

    public static Tls of(SslContextBuilder supplied) throws IOException {
        return new Tls(supplied.applicationProtocolConfig(ALPN).build(), true);
    }

    /** Not through Netty's builder, which first tests the JDK with an RSA key and a key store, for a second of CPU. */
    public static Tls of(KeyManager keys, boolean required) throws IOException {
        var context = new JdkSslContext(
                trustingNobody(keys),
                /* isClient= */ false,
                /* ciphers= */ null,
                IdentityCipherSuiteFilter.INSTANCE,
                ALPN,
                ClientAuth.NONE,
                /* protocols= */ null,
                /* startTls= */ false);
        return new Tls(context, required);
    }

    ChannelHandler handlerFor(Channel connection, Executor handshakes) {
        return required
                ? Handshake.begin(context, connection, handshakes)
                : new OptionalSslHandler(context) {
                    @Override
                    protected SslHandler newSslHandler(ChannelHandlerContext unused, SslContext same) {
                        return Handshake.begin(context, connection, handshakes);
                    }
                };
    }

    static SSLContext trustingNobody(KeyManager... keys) throws IOException {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keys, new TrustManager[0], null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IOException("this JDK has no TLS", e);
        }
    }
}
