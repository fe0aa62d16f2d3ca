package dev.tidepool.rpc;

/** Another way to nodes that a party cannot reach. It sees the requests that are {@linkplain Rpc#about about a cell}. */
public interface Detour {
    Detour NONE = new Detour() {
        @Override
        public boolean delivers(long cell, int node, byte[] request) {
            return false;
        }

        @Override
        public void heardDirectly(int node) {}
    };

    /** Returns false if the request is to go the usual way too. A reply by the detour goes to {@link Rpc#heardByDetour}. */
    boolean delivers(long cell, int node, byte[] request);

    void heardDirectly(int node);
}
