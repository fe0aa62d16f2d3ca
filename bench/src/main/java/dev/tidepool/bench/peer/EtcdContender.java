package dev.tidepool.bench.peer;

import dev.tidepool.bench.host.Ports;
import dev.tidepool.bench.host.Processes;
import dev.tidepool.csv.BadInputException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Starts etcd. Its heartbeat of 100 ms, election timeout of 1 s and syncing are the defaults. */
public final class EtcdContender extends PeerContender {
    private static final Pattern NEW_ENOUGH = Pattern.compile("etcd Version: (3\\.([5-9]|\\d\\d)|[4-9]\\.).*");

    private final String binary;

    public EtcdContender(String binary, int coresEach) throws IOException, InterruptedException {
        super(coresEach);
        this.binary = binary;
        String version = Processes.run(binary, "--version").lines().findFirst().orElse("");
        if (!NEW_ENOUGH.matcher(version).matches()) {
            throw new BadInputException(binary + " says '" + version
                    + "', but before 3.5 etcd is too slow for a fair comparison; see bench/get-etcd");
        }
    }

    @Override
    Peer start(Members members) throws IOException {
        List<Integer> ports = Ports.free(2 * Peer.MEMBERS);
        IntFunction<String> url = index -> "http://127.0.0.1:" + ports.get(index);
        String cluster = IntStream.range(0, Peer.MEMBERS)
                .mapToObj(member -> "m" + member + "=" + url.apply(Peer.MEMBERS + member))
                .collect(Collectors.joining(","));
        for (int member = 0; member < Peer.MEMBERS; member++) {
            members.start(
                    List.of(
                            binary,
                            "--name=m" + member,
                            "--data-dir=" + members.folderOf(member),
                            "--initial-cluster=" + cluster,
                            "--listen-client-urls=" + url.apply(member),
                            "--advertise-client-urls=" + url.apply(member),
                            "--listen-peer-urls=" + url.apply(Peer.MEMBERS + member),
                            "--initial-advertise-peer-urls=" + url.apply(Peer.MEMBERS + member),
                            "--quota-backend-bytes=8000000000",
                            "--max-txn-ops=" + Peer.BATCH,
                            "--pre-vote",
                            "--log-level=error"),
                    Map.of("GOGC", "200"));
        }
        return new EtcdPeer(ports.subList(0, Peer.MEMBERS));
    }
}
