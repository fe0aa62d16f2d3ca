#include "wire.h"

#include <nettle/base64.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

/* The agent answers when its own time is up, and that answer says why. This much more is for its way back. */
#define GRACE_MS 2000
#define LONGEST_TRY_MS 60000
/* A value with every byte escaped, and the rest of a reply. */
#define MAX_LINE (6 * TIDEPOOL_MAX_VALUE + 4096)

struct lines {
    wire_listener *listener;
    void *context;
    size_t size;
    char text[MAX_LINE];
};

static bool end_line(struct lines *lines) {
    json_t *line = json_loadb(lines->text, lines->size, JSON_ALLOW_NUL, NULL);
    lines->size = 0;
    if (line == NULL) {
        return false;
    }
    lines->listener(lines->context, line);
    json_decref(line);
    return true;
}

static size_t take(char *data, size_t one, size_t size, void *context) {
    struct lines *lines = context;
    for (size_t i = 0; i < one * size; i++) {
        if (data[i] != '\n' && lines->size < MAX_LINE) {
            lines->text[lines->size++] = data[i];
        } else if (data[i] != '\n' || !end_line(lines)) {
            return 0;
        }
    }
    return one * size;
}

CURL *wire_open(const char *socket_path) {
    CURL *curl = curl_easy_init();
    if (curl != NULL) {
        curl_easy_setopt(curl, CURLOPT_UNIX_SOCKET_PATH, socket_path);
        curl_easy_setopt(curl, CURLOPT_PROXY, "");
        curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
        curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, take);
        /* libcurl repeats a request by itself if a used connection breaks, which would hide a try that is in doubt. */
        curl_easy_setopt(curl, CURLOPT_FORBID_REUSE, 1L);
    }
    return curl;
}

struct tidepool_reply wire_send(CURL *curl, const char *operation, const json_t *fields, long timeout_ms,
                                const char *request_key, wire_listener *listener, void *context) {
    char url[64], timeout[64], key[128];
    timeout_ms = timeout_ms < 1 ? 1 : timeout_ms > LONGEST_TRY_MS ? LONGEST_TRY_MS : timeout_ms;
    snprintf(url, sizeof url, "http://agent/v1/%s", operation);
    snprintf(timeout, sizeof timeout, "Tidepool-Timeout-Ms: %ld", timeout_ms);
    snprintf(key, sizeof key, "Idempotency-Key: %s", request_key == NULL ? "" : request_key);
    struct curl_slist keyed = {key, NULL};
    struct curl_slist timed = {timeout, request_key == NULL ? NULL : &keyed};
    struct curl_slist headers = {"Content-Type: application/json", &timed};

    char *body = json_dumps(fields, JSON_COMPACT);
    struct lines *lines = calloc(1, sizeof *lines);
    CURLcode end = CURLE_OUT_OF_MEMORY;
    bool sent = false;
    if (body != NULL && lines != NULL) {
        lines->listener = listener;
        lines->context = context;
        curl_easy_setopt(curl, CURLOPT_URL, url);
        curl_easy_setopt(curl, CURLOPT_HTTPHEADER, &headers);
        curl_easy_setopt(curl, CURLOPT_POSTFIELDS, body);
        curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, timeout_ms + GRACE_MS);
        curl_easy_setopt(curl, CURLOPT_WRITEDATA, lines);
        end = curl_easy_perform(curl);
        sent = end != CURLE_COULDNT_CONNECT;
        if (end == CURLE_OK && lines->size > 0) {
            end_line(lines);
        }
    }
    free(lines);
    free(body);
    return wire_failure(sent ? TIDEPOOL_UNKNOWN : TIDEPOOL_NOT_APPLIED, "unreachable",
                        end == CURLE_OK ? "the answer was cut short" : curl_easy_strerror(end));
}

static const char *text_in(json_t *object, const char *name) {
    const char *text = json_string_value(json_object_get(object, name));
    return text == NULL ? "" : text;
}

struct tidepool_reply wire_reply_in(json_t *line) {
    const char *word = text_in(line, "outcome");
    enum tidepool_outcome outcome = strcmp(word, "ok") == 0            ? TIDEPOOL_OK
                                    : strcmp(word, "refused") == 0     ? TIDEPOOL_REFUSED
                                    : strcmp(word, "not_applied") == 0 ? TIDEPOOL_NOT_APPLIED
                                                                       : TIDEPOOL_UNKNOWN;
    struct tidepool_reply reply = wire_failure(outcome, text_in(line, "reason"), text_in(line, "message"));
    json_t *record = json_object_get(line, "record");
    reply.epoch = (uint64_t)json_integer_value(json_object_get(record, "epoch"));
    snprintf(reply.primary, sizeof reply.primary, "%s", text_in(record, "primary"));
    snprintf(reply.secondary, sizeof reply.secondary, "%s", text_in(record, "secondary"));
    return reply;
}

struct tidepool_reply wire_failure(enum tidepool_outcome outcome, const char *reason, const char *message) {
    struct tidepool_reply reply = {.outcome = outcome};
    snprintf(reply.reason, sizeof reply.reason, "%s", reason);
    snprintf(reply.message, sizeof reply.message, "%s", message);
    return reply;
}

json_t *wire_encoded(struct tidepool_bytes bytes) {
    char text[BASE64_ENCODE_RAW_LENGTH(TIDEPOOL_MAX_VALUE)];
    if (bytes.size > TIDEPOOL_MAX_VALUE) {
        return NULL;
    }
    base64_encode_raw(text, bytes.size, bytes.data);
    return json_pack("{s:s%}", "base64", text, BASE64_ENCODE_RAW_LENGTH(bytes.size));
}

bool wire_decode(json_t *encoded, struct tidepool_value *value) {
    unsigned char decoded[TIDEPOOL_MAX_VALUE + 3];
    const void *data = json_string_value(encoded);
    size_t size = json_string_length(encoded);
    if (data == NULL) {
        const char *text = text_in(encoded, "base64");
        struct base64_decode_ctx decoder;
        base64_decode_init(&decoder);
        if (!json_is_object(encoded) || BASE64_DECODE_LENGTH(strlen(text)) > sizeof decoded ||
            !base64_decode_update(&decoder, &size, decoded, strlen(text), text)) {
            return false;
        }
        data = decoded;
    }
    if (size > TIDEPOOL_MAX_VALUE) {
        return false;
    }
    value->size = size;
    memcpy(value->data, data, size);
    return true;
}
