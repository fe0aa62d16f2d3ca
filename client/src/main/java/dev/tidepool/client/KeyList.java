package dev.tidepool.client;

import dev.tidepool.wire.Bytes;
import java.util.SortedMap;

/**
 * Some keys of a volume and their values, all as they were at one moment of the call.
 *
 * @param reply {@link Reply.Ok} with the record of that moment, or else why there is no answer. Then there are no keys
 */
public record KeyList(Reply reply, SortedMap<Bytes, Bytes> keys) {}
