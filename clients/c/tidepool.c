#include "tidepool.h"
#include "wire.h"

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <time.h>

#define FIRST_PAUSE_MS 10
#define LONGEST_PAUSE_MS 1000
/* What an agent takes in one call. The bytes leave room for the commas, and for the item that passes them. */
#define PROMOTES_IN_A_CALL 2048
#define BYTES_IN_A_CALL 240000

struct tidepool {
    CURL *curl;
    json_t *server;
    long timeout_ms;
};

enum kind { READ, KEYED_WRITE, PROMOTE };

/* What the tries of one request have shown so far. */
struct verdict {
    enum kind kind;
    uint64_t epoch;
    bool in_doubt;
    bool final;
    struct tidepool_reply reply;
};

/* One call's deadline, and its pauses between tries. */
struct patience {
    long long deadline_ms;
    long pause_ms;
    long hint_ms;
};

static long long now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000LL + now.tv_nsec / 1000000;
}

static struct patience patience_of(const struct tidepool *client) {
    return (struct patience){.deadline_ms = now_ms() + client->timeout_ms, .pause_ms = FIRST_PAUSE_MS};
}

static long left_ms(const struct patience *patience) { return (long)(patience->deadline_ms - now_ms()); }

static void note_hint(struct patience *patience, json_t *line) {
    long hint_ms = (long)json_integer_value(json_object_get(line, "retry_after_ms"));
    patience->hint_ms = hint_ms > patience->hint_ms ? hint_ms : patience->hint_ms;
}

/* Returns whether there is time for another try. The agent's hints are spread by chance already. */
static bool wait_to_try_again(struct patience *patience) {
    long pause_ms = patience->hint_ms > patience->pause_ms ? patience->hint_ms : patience->pause_ms;
    patience->hint_ms = 0;
    patience->pause_ms = 2 * patience->pause_ms < LONGEST_PAUSE_MS ? 2 * patience->pause_ms : LONGEST_PAUSE_MS;
    if (pause_ms >= left_ms(patience)) {
        return false;
    }
    nanosleep(&(struct timespec){pause_ms / 1000, pause_ms % 1000 * 1000000}, NULL);
    return true;
}

static bool is_passing(const char *reason) {
    static const char *const passing[] = {"unreachable", "no_majority", "overloaded", "unavailable", "internal"};
    for (size_t i = 0; i < sizeof passing / sizeof *passing; i++) {
        if (strcmp(reason, passing[i]) == 0) {
            return true;
        }
    }
    return false;
}

static bool settles_earlier_tries(const struct verdict *verdict, const struct tidepool_reply *reply) {
    if (verdict->kind == PROMOTE) {
        /* With no key, a refusal proves only as much as its record: that the next epoch went another way. */
        return reply->outcome == TIDEPOOL_OK || reply->epoch == verdict->epoch + 1;
    }
    return reply->outcome == TIDEPOOL_OK || reply->outcome == TIDEPOOL_REFUSED ||
           strcmp(reply->reason, "no_such_volume") == 0;
}

static void judge(struct verdict *verdict, struct tidepool_reply reply) {
    if (reply.outcome == TIDEPOOL_UNKNOWN && verdict->kind == READ) {
        reply.outcome = TIDEPOOL_NOT_APPLIED;
    }
    verdict->in_doubt |= reply.outcome == TIDEPOOL_UNKNOWN;
    if (verdict->in_doubt && !settles_earlier_tries(verdict, &reply)) {
        reply.outcome = TIDEPOOL_UNKNOWN;
    }
    verdict->final = !is_passing(reply.reason);
    verdict->reply = reply;
}

static struct tidepool_reply bad_input(void) {
    return wire_failure(TIDEPOOL_NOT_APPLIED, "bad_input", "a name is not UTF-8, or a key or value is too large");
}

static bool make_request_key(char *key, size_t size) {
    uint64_t random[2];
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return getrandom(random, sizeof random, 0) == sizeof random &&
           snprintf(key, size, "%lld.%09ld-%016" PRIx64 "%016" PRIx64, (long long)now.tv_sec, now.tv_nsec, random[0],
                    random[1]) > 0;
}

struct call {
    struct verdict verdict;
    struct patience patience;
    struct tidepool_value *value;
    bool answered;
};

static void hear_one(void *context, json_t *line) {
    struct call *call = context;
    struct tidepool_reply reply = wire_reply_in(line);
    json_t *value = json_array_get(json_object_get(line, "values"), 0);
    if (reply.outcome != TIDEPOOL_OK || call->value == NULL || wire_decode(value, call->value)) {
        call->answered = true;
        note_hint(&call->patience, line);
        judge(&call->verdict, reply);
    }
}

/* It frees the fields, which are NULL if they could not be made. */
static struct tidepool_reply run(struct tidepool *client, const char *operation, enum kind kind, json_t *fields,
                                 struct tidepool_value *value) {
    uint64_t epoch = (uint64_t)json_integer_value(json_object_get(fields, "epoch"));
    struct call call = {{.kind = kind, .epoch = epoch, .reply = bad_input()}, patience_of(client), value, false};
    char key[80];
    if (kind == KEYED_WRITE && !make_request_key(key, sizeof key)) {
        call.verdict.reply = wire_failure(TIDEPOOL_NOT_APPLIED, "internal", "the kernel gave no random bytes");
    } else if (fields != NULL) {
        do {
            call.answered = false;
            struct tidepool_reply otherwise = wire_send(client->curl, operation, fields, left_ms(&call.patience),
                                                        kind == KEYED_WRITE ? key : NULL, hear_one, &call);
            if (!call.answered) {
                judge(&call.verdict, otherwise);
            }
        } while (!call.verdict.final && wait_to_try_again(&call.patience));
    }
    json_decref(fields);
    return call.verdict.reply;
}

static json_t *claim_of(const struct tidepool *client, const char *volume, uint64_t epoch) {
    return json_pack("{s:s, s:O, s:I}", "volume", volume, "server", client->server, "epoch", (json_int_t)epoch);
}

/* Takes over both. Returns NULL if either is. */
static json_t *with(json_t *fields, const char *name, json_t *value) {
    if (json_object_set_new(fields, name, value) == 0) {
        return fields;
    }
    json_decref(fields);
    return NULL;
}

struct tidepool *tidepool_open(const char *socket_path, const char *server, int timeout_ms) {
    struct tidepool *client = socket_path == NULL || timeout_ms <= 0 ? NULL : malloc(sizeof *client);
    if (client == NULL) {
        return NULL;
    }
    *client = (struct tidepool){wire_open(socket_path), json_string(server), timeout_ms};
    if (client->curl == NULL || client->server == NULL) {
        tidepool_close(client);
        return NULL;
    }
    return client;
}

void tidepool_close(struct tidepool *client) {
    if (client != NULL) {
        curl_easy_cleanup(client->curl);
        json_decref(client->server);
        free(client);
    }
}

struct tidepool_reply tidepool_read(struct tidepool *client, const char *volume) {
    return run(client, "read", READ, json_pack("{s:s}", "volume", volume), NULL);
}

struct tidepool_reply tidepool_check(struct tidepool *client, const char *volume, uint64_t epoch) {
    return run(client, "check", READ, claim_of(client, volume, epoch), NULL);
}

struct tidepool_reply tidepool_promote(struct tidepool *client, const char *volume, uint64_t epoch) {
    return run(client, "promote", PROMOTE, claim_of(client, volume, epoch), NULL);
}

struct tidepool_reply tidepool_attach(struct tidepool *client, const char *volume, uint64_t epoch,
                                      const char *secondary) {
    json_t *fields = with(claim_of(client, volume, epoch), "secondary", json_string(secondary));
    return run(client, "attach", KEYED_WRITE, fields, NULL);
}

struct tidepool_reply tidepool_switchover(struct tidepool *client, const char *volume, uint64_t epoch) {
    return run(client, "switchover", KEYED_WRITE, claim_of(client, volume, epoch), NULL);
}

struct tidepool_reply tidepool_get(struct tidepool *client, const char *volume, struct tidepool_bytes key,
                                   struct tidepool_value *value) {
    value->size = 0;
    return run(client, "get", READ, with(json_pack("{s:s}", "volume", volume), "key", wire_encoded(key)), value);
}

static json_t *write_of(const struct tidepool *client, const char *volume, uint64_t epoch, struct tidepool_bytes key,
                        struct tidepool_bytes value) {
    return with(with(claim_of(client, volume, epoch), "key", wire_encoded(key)), "value", wire_encoded(value));
}

struct tidepool_reply tidepool_put(struct tidepool *client, const char *volume, uint64_t epoch,
                                   struct tidepool_bytes key, struct tidepool_bytes value) {
    return run(client, "put", KEYED_WRITE, write_of(client, volume, epoch, key, value), NULL);
}

struct tidepool_reply tidepool_cas(struct tidepool *client, const char *volume, uint64_t epoch,
                                   struct tidepool_bytes key, struct tidepool_bytes expected,
                                   struct tidepool_bytes value) {
    json_t *fields = with(write_of(client, volume, epoch, key, value), "expected", wire_encoded(expected));
    return run(client, "cas", KEYED_WRITE, fields, NULL);
}

/* The claims of one call of tidepool_promote_all, and those that are in the request under way. */
struct batch {
    tidepool_listener *listener;
    void *context;
    struct patience patience;
    size_t left;
    size_t asked_count;
    size_t asked[PROMOTES_IN_A_CALL];
    bool answered[PROMOTES_IN_A_CALL];
    struct verdict verdicts[];
};

static void end_claim(struct batch *batch, size_t index) {
    batch->verdicts[index].final = true;
    batch->left--;
    batch->listener(batch->context, index, &batch->verdicts[index].reply);
}

static void answer_item(struct batch *batch, size_t item, struct tidepool_reply reply) {
    if (item < batch->asked_count && !batch->answered[item]) {
        batch->answered[item] = true;
        judge(&batch->verdicts[batch->asked[item]], reply);
        if (batch->verdicts[batch->asked[item]].final) {
            end_claim(batch, batch->asked[item]);
        }
    }
}

static void answer_the_rest(struct batch *batch, struct tidepool_reply reply) {
    for (size_t item = 0; item < batch->asked_count; item++) {
        answer_item(batch, item, reply);
    }
}

static void hear_item(void *context, json_t *line) {
    struct batch *batch = context;
    struct tidepool_reply reply = wire_reply_in(line);
    json_t *index = json_object_get(line, "index");
    note_hint(&batch->patience, line);
    if (json_is_integer(index)) {
        answer_item(batch, (size_t)json_integer_value(index), reply);
    } else if (reply.outcome != TIDEPOOL_OK) {
        answer_the_rest(batch, reply); /* The whole call was turned away. */
    }
}

/* Tries the open claims from `first` on that fit one request, and returns where the next request begins. */
static size_t try_some(struct tidepool *client, const struct tidepool_claim *claims, size_t first, size_t count,
                       struct batch *batch) {
    json_t *items = json_array();
    size_t index = first, bytes = 0;
    for (batch->asked_count = 0; index < count && batch->asked_count < PROMOTES_IN_A_CALL && bytes < BYTES_IN_A_CALL;
         index++) {
        if (batch->verdicts[index].final) {
            continue;
        }
        const char *volume = claims[index].volume;
        bool fits = volume != NULL && strlen(volume) <= TIDEPOOL_MAX_NAME;
        json_t *item = fits ? claim_of(client, volume, claims[index].epoch) : NULL;
        if (json_array_append_new(items, item) == 0) {
            bytes += json_dumpb(item, NULL, 0, JSON_COMPACT);
            batch->answered[batch->asked_count] = false;
            batch->asked[batch->asked_count++] = index;
        } else {
            judge(&batch->verdicts[index], bad_input());
            end_claim(batch, index);
        }
    }
    json_t *fields = with(json_object(), "promotes", items);
    if (batch->asked_count > 0) {
        long timeout_ms = left_ms(&batch->patience);
        answer_the_rest(batch, wire_send(client->curl, "promote-all", fields, timeout_ms, NULL, hear_item, batch));
    }
    json_decref(fields);
    return index;
}

void tidepool_promote_all(struct tidepool *client, const struct tidepool_claim *claims, size_t count,
                          tidepool_listener *listener, void *context) {
    struct tidepool_reply unsent = wire_failure(TIDEPOOL_NOT_APPLIED, "overloaded", "time or memory ran out first");
    struct batch *batch = malloc(sizeof *batch + count * sizeof(struct verdict));
    if (batch == NULL) {
        for (size_t index = 0; index < count; index++) {
            listener(context, index, &unsent);
        }
        return;
    }
    *batch = (struct batch){.listener = listener, .context = context, .patience = patience_of(client), .left = count};
    for (size_t index = 0; index < count; index++) {
        batch->verdicts[index] = (struct verdict){.kind = PROMOTE, .epoch = claims[index].epoch, .reply = unsent};
    }
    do {
        for (size_t next = 0; next < count && left_ms(&batch->patience) > 0;) {
            next = try_some(client, claims, next, count, batch);
        }
    } while (batch->left > 0 && wait_to_try_again(&batch->patience));
    for (size_t index = 0; index < count; index++) {
        if (!batch->verdicts[index].final) {
            end_claim(batch, index);
        }
    }
    free(batch);
}
