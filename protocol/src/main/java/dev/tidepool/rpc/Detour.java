package dev.tidepool.rpc;

/** Another way to nodes that a party cannot reach. It sees the requests that are {@linkplain Rpc#about about a cell}. */
public interface Detour {
    Detour NONE = new Detour() {
        @Override
        public void sent(long cell, int node, byte[] request) {}

        @Override
        public void heardDirectly(int node) {}
    };

    /** The request has gone the usual way too. A reply by the detour goes to {@link Rpc#heardByDetour}. */
    void sent(long cell, int node, byte[] request);

    void heardDirectly(int node);
}
