package dev.tidepool.supervisor;

import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The form of notes, orders and saved states. A field that is missing is an error, and one of a later release is not. */
final class Json {
    static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    private Json() {}

    /** Reads a form that has gained these fields, with their values for those who do not write them. */
    static <T> T read(JsonNode tree, Class<T> form, String gained) {
        if (tree instanceof ObjectNode fields) {
            MAPPER.readTree(gained).properties().forEach(field -> fields.putIfAbsent(field.getKey(), field.getValue()));
        }
        return MAPPER.treeToValue(tree, form);
    }
}
