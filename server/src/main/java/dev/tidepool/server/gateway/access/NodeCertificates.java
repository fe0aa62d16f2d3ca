package dev.tidepool.server.gateway.access;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Shows a caller that asks for the cluster's name a certificate with that name alone. The caller may trust a narrower
 * authority than this node has, and then a host outside it would void the whole certificate.
 */
final class NodeCertificates extends X509ExtendedKeyManager {
    private static final String FOR_CLUSTER = "cluster";
    private static final String FOR_HOSTS = "hosts";

    private final PrivateKey key;
    private final SNIHostName clusterName;
    private final List<X509Certificate> forCluster;
    private final List<X509Certificate> forHosts;

    NodeCertificates(
            PrivateKey key, String clusterName, List<X509Certificate> forCluster, List<X509Certificate> forHosts) {
        this.key = key;
        this.clusterName = new SNIHostName(clusterName);
        this.forCluster = forCluster;
        this.forHosts = forHosts;
    }

    @Override
    public @Nullable String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
        if (!keyType.equals(key.getAlgorithm())) {
            return null;
        }
        return engine.getHandshakeSession() instanceof ExtendedSSLSession session
                        && session.getRequestedServerNames().contains(clusterName)
                ? FOR_CLUSTER
                : FOR_HOSTS;
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
        return (alias.equals(FOR_CLUSTER) ? forCluster : forHosts).toArray(X509Certificate[]::new);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
        return key;
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
        return new String[] {FOR_HOSTS, FOR_CLUSTER};
    }

    @Override
    public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return FOR_HOSTS;
    }

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
        return new String[0];
    }

    @Override
    public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return null;
    }
}
