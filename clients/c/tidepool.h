/* Calls a storage server's agent on its Unix socket. See docs/python-and-c.md. */
#ifndef TIDEPOOL_H
#define TIDEPOOL_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define TIDEPOOL_AGENT_SOCKET "/run/tidepool-agent/agent.sock"
#define TIDEPOOL_MAX_NAME 128
#define TIDEPOOL_MAX_VALUE 8192

/* Only TIDEPOOL_OK permits anything. It is not 0, so that a zeroed reply grants nothing: always compare by name. */
enum tidepool_outcome {
    TIDEPOOL_UNKNOWN, /* It may have taken effect, or may still, at most once. */
    TIDEPOOL_OK,
    TIDEPOOL_REFUSED,    /* The volume's cell said no, and nothing changed. */
    TIDEPOOL_NOT_APPLIED /* There is no answer, and no try of this call changed anything or ever will. */
};

/* It owns no memory. */
struct tidepool_reply {
    enum tidepool_outcome outcome;
    char reason[32];
    char message[256];
    uint64_t epoch; /* 0 if the reply has no record. */
    char primary[TIDEPOOL_MAX_NAME + 1];
    char secondary[TIDEPOOL_MAX_NAME + 1]; /* Empty if there is none. */
};

struct tidepool_bytes {
    const void *data;
    size_t size;
};

struct tidepool_value {
    size_t size; /* 0 if the key is absent. */
    unsigned char data[TIDEPOOL_MAX_VALUE];
};

struct tidepool_claim {
    const char *volume;
    uint64_t epoch;
};

/* For one thread at a time. Each call blocks, and tries again until the timeout. Names are UTF-8. */
struct tidepool;

/* It does not connect yet. Returns NULL if memory is short, or an argument is not valid. */
struct tidepool *tidepool_open(const char *socket_path, const char *server, int timeout_ms);
void tidepool_close(struct tidepool *client);

struct tidepool_reply tidepool_read(struct tidepool *client, const char *volume);
struct tidepool_reply tidepool_check(struct tidepool *client, const char *volume, uint64_t epoch);
struct tidepool_reply tidepool_promote(struct tidepool *client, const char *volume, uint64_t epoch);
struct tidepool_reply tidepool_attach(struct tidepool *client, const char *volume, uint64_t epoch,
                                      const char *secondary);
struct tidepool_reply tidepool_switchover(struct tidepool *client, const char *volume, uint64_t epoch);
struct tidepool_reply tidepool_get(struct tidepool *client, const char *volume, struct tidepool_bytes key,
                                   struct tidepool_value *value);
struct tidepool_reply tidepool_put(struct tidepool *client, const char *volume, uint64_t epoch,
                                   struct tidepool_bytes key, struct tidepool_bytes value);
struct tidepool_reply tidepool_cas(struct tidepool *client, const char *volume, uint64_t epoch,
                                   struct tidepool_bytes key, struct tidepool_bytes expected,
                                   struct tidepool_bytes value);

/* Hears of one claim, by its place in the array. It must not use the client that calls it. */
typedef void tidepool_listener(void *context, size_t index, const struct tidepool_reply *reply);

/* Calls the listener once for each claim, as soon as that has its reply, and returns after the last. */
void tidepool_promote_all(struct tidepool *client, const struct tidepool_claim *claims, size_t count,
                          tidepool_listener *listener, void *context);

#ifdef __cplusplus
}
#endif
#endif
