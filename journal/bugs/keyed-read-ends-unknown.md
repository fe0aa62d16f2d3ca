# A read with a request key ended as unknown

**Found by** CI, in `testing/interop/check`. It came with the check of operators' tokens, and was never released.

**How it showed.** With no majority, an operator's gRPC read that carried an `Idempotency-Key` got `DEADLINE_EXCEEDED` and `unknown`. The manual says `UNAVAILABLE` and `not_applied`.

**Cause.** If the check of the token finds no majority, a keyed write is unknown, as another try may have taken effect. The gate went by the header, which a read ignores.

**Fix.** It goes by whether the request really has a key.

**Test.** `grpc.test.js`, "without a majority, not applied, unknown and overloaded stay apart", on real processes.
