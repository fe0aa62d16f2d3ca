package dev.tidepool.server.gateway.http;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** JSON as the server reads and writes it. A record's fields are written in snake case. */
public final class Json {
    public static final String TYPE = "application/json";
    static final String LINES_TYPE = "application/x-ndjson";

    /** A request needs no more, and Jackson's mapper would add a sixth to an agent's start. */
    private static final JsonFactory STREAMS = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private static final class ForRecords {
        static final JsonMapper MAPPER = JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .build();
    }

    private Json() {}

    /** Gives a map, a list, a string, a number, a boolean or null. */
    public static @Nullable Object parse(byte[] body) {
        try (JsonParser in = STREAMS.createParser(ObjectReadContext.empty(), body)) {
            Object value = in.nextToken() == null ? null : read(in);
            if (in.nextToken() != null) {
                throw Problem.badInput("the body is not JSON: more follows its first value");
            }
            return value;
        } catch (JacksonException e) {
            throw Problem.badInput("the body is not JSON: " + e.getOriginalMessage());
        }
    }

    private static @Nullable Object read(JsonParser in) {
        if (in.isExpectedStartObjectToken()) {
            var fields = new LinkedHashMap<String, @Nullable Object>();
            for (String name = in.nextName(); name != null; name = in.nextName()) {
                in.nextToken();
                fields.put(name, read(in));
            }
            return fields;
        }
        if (in.isExpectedStartArrayToken()) {
            var items = new ArrayList<@Nullable Object>();
            while (in.nextToken() != JsonToken.END_ARRAY) {
                items.add(read(in));
            }
            return items;
        }
        return switch (in.currentToken()) {
            case VALUE_STRING -> in.getString();
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> in.getNumberValue();
            case VALUE_TRUE, VALUE_FALSE -> in.getBooleanValue();
            default -> null;
        };
    }

    /** One line, with its end, so that a shell's prompt does not run into it. */
    public static byte[] write(Object value) {
        var line = new ByteArrayOutputStream(128);
        try (JsonGenerator out = STREAMS.createGenerator(ObjectWriteContext.empty(), line)) {
            write(value, out);
            out.writeRaw('\n');
        }
        return line.toByteArray();
    }

    private static void write(@Nullable Object value, JsonGenerator out) {
        if (value instanceof Map<?, ?> fields) {
            out.writeStartObject();
            fields.forEach((name, field) -> write(field, out.writeName(name.toString())));
            out.writeEndObject();
        } else if (value instanceof List<?> items) {
            out.writeStartArray();
            items.forEach(item -> write(item, out));
            out.writeEndArray();
        } else if (value instanceof String text) {
            out.writeString(text);
        } else if (value instanceof Long || value instanceof Integer || value instanceof Boolean) {
            out.writeRawValue(value.toString());
        } else {
            out.writeRawValue(ForRecords.MAPPER.writeValueAsString(value));
        }
    }
}
