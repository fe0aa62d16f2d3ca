package dev.tidepool.server.gateway.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.tidepool.server.gateway.http.Code;
import dev.tidepool.server.gateway.http.Exchange;
import dev.tidepool.server.gateway.http.Json;
import dev.tidepool.server.gateway.http.Problem;
import io.netty.handler.codec.http.FullHttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The messages as JSON. Unlike protobuf's own mapping, it has numbers as numbers and text values as text, and it refuses
 * a missing field: a forgotten {@code value} would otherwise delete the key.
 */
final class JsonForm {
    private static final String BASE64 = "base64";
    private static final Pattern DIGITS = Pattern.compile("\\d{1,19}");

    private JsonForm() {}

    static void readBody(Exchange exchange, Message.Builder into) {
        read(bodyOf(exchange), into);
    }

    /** For a message that is one list: a reader for each item, so that a bad one spoils no other. */
    static List<Consumer<Message.Builder>> itemsOf(Exchange exchange, FieldDescriptor list) {
        Object items = fieldsOf(list.getContainingType(), bodyOf(exchange)).get(list.getName());
        return listOf(items, list).stream()
                .<Consumer<Message.Builder>>map(item -> into -> read(item, into))
                .toList();
    }

    private static @Nullable Object bodyOf(Exchange exchange) {
        String type = Objects.requireNonNullElse(exchange.header("content-type"), "");
        // No web page can send this type to another site unasked.
        if (!type.split(";", 2)[0].strip().equalsIgnoreCase(Json.TYPE)) {
            throw new Problem(Code.WRONG_CONTENT_TYPE, "send `Content-Type: " + Json.TYPE + "`");
        }
        if (!exchange.query().isEmpty()) {
            throw Problem.badInput("a POST takes its fields in the body, not in the query");
        }
        return Json.parse(exchange.body());
    }

    static void readQuery(Exchange exchange, Message.Builder into) {
        read(exchange.query(), into);
    }

    private static Map<?, ?> fieldsOf(Descriptor type, @Nullable Object json) {
        if (!(json instanceof Map<?, ?> fields)) {
            throw Problem.badInput("expected a JSON object with " + names(type.getFields()));
        }
        for (Object name : fields.keySet()) {
            if (type.findFieldByName((String) name) == null) {
                throw Problem.badInput("there is no field `" + name + "`, only " + names(type.getFields()));
            }
        }
        return fields;
    }

    private static List<?> listOf(@Nullable Object json, FieldDescriptor field) {
        require(json == null || json instanceof List, field, "an array");
        return json == null ? List.of() : (List<?>) json;
    }

    static void read(@Nullable Object json, Message.Builder into) {
        Map<?, ?> fields = fieldsOf(into.getDescriptorForType(), json);
        for (FieldDescriptor field : into.getDescriptorForType().getFields()) {
            Object value = fields.get(field.getName());
            if (field.isRepeated()) {
                listOf(value, field).forEach(each -> into.addRepeatedField(field, valueOf(each, field, into)));
            } else if (value == null) {
                require(field.hasPresence(), field, "given");
            } else {
                into.setField(field, valueOf(value, field, into));
            }
        }
    }

    static Map<String, Object> write(Message message) {
        var json = new LinkedHashMap<String, Object>();
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            // Each access is a reflective call, so absent fields get only one.
            if (field.isRepeated()) {
                var list = (List<?>) message.getField(field);
                if (!list.isEmpty()) {
                    var items = new ArrayList<Object>(list.size());
                    list.forEach(item -> items.add(jsonOf(item)));
                    json.put(field.getName(), items);
                }
            } else if (!field.hasPresence() || message.hasField(field)) {
                json.put(field.getName(), jsonOf(message.getField(field)));
            }
        }
        return json;
    }

    private static Object valueOf(@Nullable Object json, FieldDescriptor field, Message.Builder parent) {
        return switch (field.getJavaType()) {
            case STRING -> text(json, field, "text");
            case LONG -> number(json, field);
            case BOOLEAN -> flag(json, field);
            case BYTE_STRING -> bytes(json, field);
            case MESSAGE -> {
                Message.Builder child = parent.newBuilderForField(field);
                read(json, child);
                yield child.build();
            }
            default -> throw new IllegalStateException("no request has a field like " + field);
        };
    }

    private static String text(@Nullable Object json, FieldDescriptor field, String wanted) {
        require(json instanceof String, field, wanted);
        String text = String.valueOf(json);
        require(StandardCharsets.UTF_8.newEncoder().canEncode(text), field, "whole Unicode text");
        return text;
    }

    /** Digits in a string will do too, as in a query, or from a language whose numbers end at 53 bits. */
    private static long number(@Nullable Object json, FieldDescriptor field) {
        String digits = String.valueOf(json);
        require(DIGITS.matcher(digits).matches(), field, "a whole number that is not negative");
        return Long.parseUnsignedLong(digits);
    }

    private static boolean flag(@Nullable Object json, FieldDescriptor field) {
        String word = String.valueOf(json);
        require(word.equals("true") || word.equals("false"), field, "true or false");
        return word.equals("true");
    }

    private static ByteString bytes(@Nullable Object json, FieldDescriptor field) {
        String wanted = "text, or {\"base64\": \"...\"}";
        if (!(json instanceof Map<?, ?> coded)) {
            return ByteString.copyFromUtf8(text(json, field, wanted));
        }
        require(coded.size() == 1, field, wanted);
        try {
            return ByteString.copyFrom(Base64.getDecoder().decode(text(coded.get(BASE64), field, wanted)));
        } catch (IllegalArgumentException e) {
            throw Problem.badInput("`" + field.getName() + "` is not base64: " + e.getMessage());
        }
    }

    private static Object jsonOf(Object value) {
        if (value instanceof ByteString bytes) {
            return bytes.isValidUtf8()
                    ? bytes.toStringUtf8()
                    : Map.of(BASE64, Base64.getEncoder().encodeToString(bytes.toByteArray()));
        }
        if (value instanceof EnumValueDescriptor constant) {
            return constant.getName().toLowerCase(Locale.ROOT);
        }
        return value instanceof Message message ? write(message) : value;
    }

    private static void require(boolean holds, FieldDescriptor field, String wanted) {
        if (!holds) {
            throw Problem.badInput("`" + field.getName() + "` must be " + wanted);
        }
    }

    private static String names(List<FieldDescriptor> fields) {
        return String.join(", ", fields.stream().map(FieldDescriptor::getName).toList());
    }

    static FullHttpResponse response(Answer answer) {
        return Exchange.response(
                answer.code(),
                Json.TYPE,
                Json.write(write(answer.reply())),
                answer.reply().getRetryAfterMs());
    }
}
