package dev.tidepool.transport.system;

import com.kenai.jffi.CallContext;
import com.kenai.jffi.CallingConvention;
import com.kenai.jffi.Invoker;
import com.kenai.jffi.Library;
import com.kenai.jffi.Type;

/** A C function that takes up to five integers or addresses. They travel in registers, so spare ones do no harm. */
final class CFunction {
    private static final Invoker INVOKER = Invoker.getInstance();
    private static final Type[] FIVE_WORDS = {Type.SINT64, Type.SINT64, Type.SINT64, Type.SINT64, Type.SINT64};

    private final long address;
    private final CallContext signature;

    /** The caller keeps the library, which is unloaded once it is garbage. */
    CFunction(Library library, String name, boolean setsErrno) {
        signature = CallContext.getCallContext(Type.SINT64, FIVE_WORDS, CallingConvention.DEFAULT, setsErrno);
        address = library.getSymbolAddress(name);
        if (address == 0) {
            throw new UnsatisfiedLinkError(Library.getLastError());
        }
    }

    long call(long a) {
        return call(a, 0, 0, 0, 0);
    }

    long call(long a, long b) {
        return call(a, b, 0, 0, 0);
    }

    long call(long a, long b, long c) {
        return call(a, b, c, 0, 0);
    }

    long call(long a, long b, long c, long d) {
        return call(a, b, c, d, 0);
    }

    long call(long a, long b, long c, long d, long e) {
        return INVOKER.invokeN5(signature, address, a, b, c, d, e);
    }
}
