package dev.tidepool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Scheduler;
import dev.tidepool.transport.system.Endpoint;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class AddressBookTest {
    private final AtomicLong nowNs = new AtomicLong();
    private final AtomicInteger lookUpsOfFirst = new AtomicInteger();

    @Test
    void inALargeBookANameIsLookedUpAgainOnlyWhenItsNodeStopsAnswering() throws InterruptedException {
        try (var book = new AddressBook(nowNs::get, this::portCountsLookUps)) {
            for (int node = 2_800; node >= 1; node--) {
                book.put(node, "n" + node + ":7400");
            }
            awaitPortOfFirst(book, 1);

            for (int use = 0; use < 100; use++) {
                book.answered(1);
                nowNs.addAndGet(Scheduler.SECOND);
                var unused = book.get(1);
                Thread.sleep(1);
            }
            assertThat(lookUpsOfFirst).hasValue(1);

            nowNs.addAndGet(Scheduler.SECOND);
            awaitPortOfFirst(book, 2);
            assertThat(lookUpsOfFirst).hasValue(2);
        }
    }

    @Test
    void onlyALiteralAddressIsResolvedByTheCaller() throws InterruptedException {
        Thread caller = Thread.currentThread();
        var byCaller = new ArrayList<String>();
        try (var book = new AddressBook(nowNs::get, address -> {
            if (Thread.currentThread().equals(caller)) {
                byCaller.add(address);
            }
            return AddressBook.parse(address);
        })) {
            var all = List.of("127.0.0.1:1", "[::1]:1", "127.0.0.1.:1", "127.0.0.01:1", "127.0.0.256:1", "n1:1");
            all.forEach(address -> book.put(all.indexOf(address), address));
            assertThat(byCaller).containsExactly("127.0.0.1:1", "[::1]:1");
            while (book.unresolved().size() < all.size()) {
                Thread.sleep(1);
            }
            assertThat(book.unresolved()).containsExactlyInAnyOrderElementsOf(all);
        }
    }

    private InetSocketAddress portCountsLookUps(String address) {
        int port = address.equals("n1:7400") ? lookUpsOfFirst.incrementAndGet() : 7400;
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    }

    private static void awaitPortOfFirst(AddressBook book, int port) throws InterruptedException {
        while (!Endpoint.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
                .equals(book.get(1))) {
            Thread.sleep(1);
        }
    }
}
