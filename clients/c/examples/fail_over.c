/*
 * Takes over volumes whose peer has died: fail_over SOCKET SERVER VOLUME EPOCH [VOLUME EPOCH]...
 * A real server first follows the rule in docs/integration.md: only a complete copy may ask.
 */
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidepool.h>

struct failover {
    struct tidepool_claim *claims;
    int unanswered;
};

static void ended(void *context, size_t index, const struct tidepool_reply *reply) {
    struct failover *failover = context;
    const char *volume = failover->claims[index].volume;
    if (reply->outcome == TIDEPOOL_OK) {
        printf("%s: serve alone, in epoch %" PRIu64 "\n", volume, reply->epoch);
    } else if (reply->epoch != 0) {
        printf("%s: go by epoch %" PRIu64 ", whose primary is %s\n", volume, reply->epoch, reply->primary);
    } else {
        printf("%s: keep the peer, and ask again: %s\n", volume, reply->message);
        failover->unanswered++;
    }
}

int main(int argc, char **argv) {
    if (argc < 5 || argc % 2 == 0) {
        fputs("usage: fail_over SOCKET SERVER VOLUME EPOCH [VOLUME EPOCH]...\n", stderr);
        return 2;
    }
    size_t count = (size_t)(argc - 3) / 2;
    struct failover failover = {calloc(count, sizeof(struct tidepool_claim)), 0};
    struct tidepool *client = tidepool_open(argv[1], argv[2], 10000);
    if (client == NULL || failover.claims == NULL) {
        return 2;
    }
    for (size_t i = 0; i < count; i++) {
        failover.claims[i] = (struct tidepool_claim){argv[3 + 2 * i], strtoull(argv[4 + 2 * i], NULL, 10)};
    }
    tidepool_promote_all(client, failover.claims, count, ended, &failover);
    tidepool_close(client);
    free(failover.claims);
    return failover.unanswered > 0;
}
