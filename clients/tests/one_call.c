/* For the tests: one_call SOCKET TIMEOUT_MS OPERATION VOLUME EPOCH [ARGUMENT]... calls as west, and prints the reply.
 */
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidepool.h>

static struct tidepool_bytes bytes(const char *text) { return (struct tidepool_bytes){text, strlen(text)}; }

static struct tidepool_reply call(struct tidepool *client, char **words, struct tidepool_value *value) {
    const char *operation = words[0], *volume = words[1];
    uint64_t epoch = strtoull(words[2], NULL, 10);
    if (strcmp(operation, "check") == 0) {
        return tidepool_check(client, volume, epoch);
    } else if (strcmp(operation, "promote") == 0) {
        return tidepool_promote(client, volume, epoch);
    } else if (strcmp(operation, "attach") == 0) {
        return tidepool_attach(client, volume, epoch, words[3]);
    } else if (strcmp(operation, "switchover") == 0) {
        return tidepool_switchover(client, volume, epoch);
    } else if (strcmp(operation, "get") == 0) {
        return tidepool_get(client, volume, bytes(words[3]), value);
    } else if (strcmp(operation, "put") == 0) {
        return tidepool_put(client, volume, epoch, bytes(words[3]), bytes(words[4]));
    } else if (strcmp(operation, "cas") == 0) {
        return tidepool_cas(client, volume, epoch, bytes(words[3]), bytes(words[4]), bytes(words[5]));
    }
    return tidepool_read(client, volume);
}

int main(int argc, char **argv) {
    static const char *const outcomes[] = {"unknown", "ok", "refused", "not_applied"};
    static struct tidepool_value value;
    struct tidepool *client = argc < 6 ? NULL : tidepool_open(argv[1], "west", atoi(argv[2]));
    if (client == NULL) {
        return 2;
    }
    struct tidepool_reply reply = call(client, argv + 3, &value);
    printf("%s %s %" PRIu64 " %s %s ", outcomes[reply.outcome], reply.reason, reply.epoch, reply.primary,
           reply.secondary);
    for (size_t i = 0; i < value.size; i++) {
        printf("%02x", value.data[i]);
    }
    tidepool_close(client);
    return 0;
}
