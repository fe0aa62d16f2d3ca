package dev.tidepool.server.gateway.http;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A bounded resource that nobody can keep from others by holding it. When it is full, a newcomer evicts the entry that
 * is least likely to be missed. Only on the server's thread.
 */
final class Pool<K> {
    /** Whoever holds more than one such part gives way first. */
    private static final int SHARES = 4;

    private final long capacity;
    private final State evictable;

    /** With the longest unchanged first. */
    private final Map<K, Entry> entries = new LinkedHashMap<>();

    private final Map<Object, Account> accounts = new HashMap<>();
    private long used;

    /** What an entry is doing, from the least missed to the most. */
    enum State {
        IDLE,
        /** For its owner to send or to read. */
        WAITING,
        /** This node owes an answer. */
        WORKING
    }

    private static final class Account {
        final Object owner;
        final long share;
        long used;

        Account(Object owner, long share) {
            this.owner = owner;
            this.share = share;
        }

        boolean isOverShare() {
            return used > share;
        }
    }

    private record Entry(Account account, int weight, State state, Runnable evict) {
        /** The lowest goes first. One that waits may be a newcomer, so it outlasts the work of whoever has too much. */
        int rank() {
            return switch (state) {
                case IDLE -> account.isOverShare() ? 0 : 2;
                case WAITING -> account.isOverShare() ? 1 : 4;
                case WORKING -> account.isOverShare() ? 3 : 5;
            };
        }
    }

    /** An entry that is busier than {@code evictable} goes only if its owner is over its share, and for another owner. */
    Pool(long capacity, State evictable) {
        this.evictable = evictable;
        this.capacity = capacity;
    }

    /** Enters a key as waiting, or returns false if the entry that is next to go may not be evicted. */
    boolean add(K key, Object owner, int weight, Runnable evict) {
        if (weight > capacity) {
            return false;
        }
        while (used + weight > capacity) {
            Map.Entry<K, Entry> victim = Collections.min(
                    entries.entrySet(),
                    Comparator.comparingInt(each -> each.getValue().rank()));
            Entry entry = victim.getValue();
            boolean greedy = entry.account.isOverShare() && !entry.account.owner.equals(owner);
            if (entry.state.compareTo(evictable) > 0 && !greedy) {
                return false;
            }
            remove(victim.getKey());
            entry.evict.run();
        }
        Account account = accounts.computeIfAbsent(owner, same -> new Account(owner, capacity / SHARES));
        account.used += weight;
        used += weight;
        entries.put(key, new Entry(account, weight, State.WAITING, evict));
        return true;
    }

    boolean contains(K key) {
        return entries.containsKey(key);
    }

    /** Does nothing if the key is not here. */
    void mark(K key, State state) {
        Entry entry = entries.remove(key);
        if (entry != null) {
            entries.put(key, new Entry(entry.account, entry.weight, state, entry.evict));
        }
    }

    /** Does nothing if the key is not here. */
    void remove(K key) {
        Entry entry = entries.remove(key);
        if (entry != null) {
            used -= entry.weight;
            entry.account.used -= entry.weight;
            if (entry.account.used == 0) {
                accounts.remove(entry.account.owner);
            }
        }
    }
}
