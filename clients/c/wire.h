/* One try of a request, over HTTP. */
#ifndef TIDEPOOL_WIRE_H
#define TIDEPOOL_WIRE_H

#include "tidepool.h"

#include <curl/curl.h>
#include <jansson.h>
#include <stdbool.h>

#pragma GCC visibility push(hidden)

typedef void wire_listener(void *context, json_t *line);

CURL *wire_open(const char *socket_path);

/* The listener hears each line of the answer. Returns the reply for whatever those lines have not answered. */
struct tidepool_reply wire_send(CURL *curl, const char *operation, const json_t *fields, long timeout_ms,
                                const char *request_key, wire_listener *listener, void *context);

struct tidepool_reply wire_reply_in(json_t *line);
struct tidepool_reply wire_failure(enum tidepool_outcome outcome, const char *reason, const char *message);

/* Returns NULL if they are too many. */
json_t *wire_encoded(struct tidepool_bytes bytes);
bool wire_decode(json_t *encoded, struct tidepool_value *value);

#pragma GCC visibility pop
#endif
