package dev.tidepool.bench.peer;

import com.google.protobuf.ByteString;
import dev.tidepool.csv.Volumes;
import io.etcd.jetcd.api.Compare;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.MaintenanceGrpc;
import io.etcd.jetcd.api.PutRequest;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.RangeResponse;
import io.etcd.jetcd.api.RequestOp;
import io.etcd.jetcd.api.StatusRequest;
import io.etcd.jetcd.api.StatusResponse;
import io.etcd.jetcd.api.TxnRequest;
import io.etcd.jetcd.api.TxnResponse;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends everything straight to etcd's leader, which it follows by asking every member for its status. */
final class EtcdPeer implements Peer {
    private static final int CONNECTIONS_PER_MEMBER = 8;

    private final List<ManagedChannel> channels = new ArrayList<>();
    private final ScheduledExecutorService probes = Executors.newScheduledThreadPool(MEMBERS);
    private final Map<Integer, StatusResponse> statuses = new HashMap<>();
    private volatile @Nullable Reign reign;

    EtcdPeer(List<Integer> ports) {
        for (int port : ports) {
            int member = ports.indexOf(port);
            var status = MaintenanceGrpc.newBlockingStub(connect(port));
            var stubs = Stream.generate(() -> KVGrpc.newStub(connect(port)))
                    .limit(CONNECTIONS_PER_MEMBER)
                    .toList();
            var unused = probes.scheduleWithFixedDelay(
                    () -> probe(member, status, stubs), 0, PROBE_EVERY_MS, TimeUnit.MILLISECONDS);
        }
    }

    private ManagedChannel connect(int port) {
        ManagedChannel channel = NettyChannelBuilder.forAddress(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
                .usePlaintext()
                .directExecutor()
                .build();
        channel.getState(true); // Connects now, so that a new leader is reached without a handshake.
        channels.add(channel);
        return channel;
    }

    private void probe(int member, MaintenanceGrpc.MaintenanceBlockingStub stub, List<KVGrpc.KVStub> stubs) {
        try {
            StatusResponse status = stub.withDeadlineAfter(PROBE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .status(StatusRequest.getDefaultInstance());
            synchronized (this) {
                statuses.put(member, status);
                Reign known = reign;
                if (status.getLeader() == status.getHeader().getMemberId()
                        && (known == null || status.getRaftTerm() > known.term)) {
                    reign = new Reign(member, status.getRaftTerm(), stubs);
                }
            }
        } catch (StatusRuntimeException silent) {
            synchronized (this) {
                statuses.remove(member);
            }
        }
    }

    @Override
    public Optional<Link> route(int volume) {
        return Optional.ofNullable(reign);
    }

    @Override
    public int leader() {
        Reign known = reign;
        return known == null ? -1 : known.member;
    }

    @Override
    public synchronized boolean isSettled() {
        Reign known = reign;
        return known != null
                && statuses.size() == MEMBERS
                && statuses.values().stream().allMatch(status -> status.getRaftTerm() == known.term)
                && statuses.values().stream()
                                .map(status -> status.getHeader().getRevision())
                                .distinct()
                                .count()
                        == 1;
    }

    @Override
    public void close() {
        probes.shutdownNow();
        channels.forEach(ManagedChannel::shutdownNow);
    }

    private static ByteString keyOf(int volume) {
        return ByteString.copyFromUtf8("v" + (100_000_000L + volume)); // One width, so that creation is in key order.
    }

    private static RequestOp.Builder put(int volume, Roles roles) {
        return RequestOp.newBuilder()
                .setRequestPut(
                        PutRequest.newBuilder().setKey(keyOf(volume)).setValue(ByteString.copyFrom(roles.encode())));
    }

    private static RangeRequest get(int volume) {
        return RangeRequest.newBuilder().setKey(keyOf(volume)).build();
    }

    private static Roles rolesOf(RangeResponse found) {
        return Roles.decode(found.getKvs(0).getValue().toByteArray());
    }

    /** The way to one member, for as long as it leads one term. */
    private final class Reign implements Link {
        private final int member;
        private final long term;
        private final List<KVGrpc.KVStub> stubs;

        Reign(int member, long term, List<KVGrpc.KVStub> stubs) {
            this.member = member;
            this.term = term;
            this.stubs = stubs;
        }

        @Override
        public CompletableFuture<Roles> swap(int volume, Roles next) {
            var transaction = TxnRequest.newBuilder()
                    .addCompare(Compare.newBuilder()
                            .setKey(keyOf(volume))
                            .setTarget(Compare.CompareTarget.VERSION)
                            .setVersion(next.epoch() - 1))
                    .addSuccess(put(volume, next))
                    .addFailure(RequestOp.newBuilder().setRequestRange(get(volume)));
            return commit(transaction)
                    .thenApply(done -> done.getSucceeded()
                            ? next
                            : rolesOf(done.getResponses(0).getResponseRange()));
        }

        @Override
        public CompletableFuture<Roles> read(int volume) {
            var reply = new Reply<RangeResponse>();
            anyStub().range(get(volume), reply);
            return reply.thenApply(EtcdPeer::rolesOf);
        }

        @Override
        public CompletableFuture<?> create(Volumes volumes, int from, int to) {
            var transaction = TxnRequest.newBuilder();
            IntStream.range(from, to)
                    .forEach(volume -> transaction.addSuccess(put(volume, Roles.initial(volumes, volume))));
            return commit(transaction);
        }

        @Override
        public boolean isBroken() {
            return !equals(reign);
        }

        private CompletableFuture<TxnResponse> commit(TxnRequest.Builder transaction) {
            var reply = new Reply<TxnResponse>();
            anyStub().txn(transaction.build(), reply);
            return reply;
        }

        private KVGrpc.KVStub anyStub() {
            return stubs.get(ThreadLocalRandom.current().nextInt(stubs.size()));
        }
    }

    private static final class Reply<T> extends CompletableFuture<T> implements StreamObserver<T> {
        @Override
        public void onNext(T value) {
            complete(value);
        }

        @Override
        public void onError(Throwable cause) {
            completeExceptionally(cause);
        }

        @Override
        public void onCompleted() {}
    }
}
