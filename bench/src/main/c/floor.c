/* The least that a write through an anchor can cost on this machine: its datagrams and its syncs.
 * A request goes to one node, which asks three others. All four sync a log and then its position.
 * There is no cipher, no state, no question, no decision for the others, no retry and no dead node.
 *
 *   floor FOLDER NODES [unbatched] <due_us >start_and_end_us
 *
 * With `unbatched` no two requests share a datagram, as on a fleet whose nodes have thousands of partners.
 * Each input line is the time at which one request is due, in ascending order. Each output line has the times at
 * which that request was sent and got its answer, or -1 for never.
 */
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum {
    QUORUM = 4,
    MAX_NODES = 4096,
    MAX_REQUESTS = 4000000,
    SENDERS = 8,
    MAX_OPEN_PER_SENDER = 1024, /* Keeps a storm that comes all at once within the sockets' buffers. */
    PACKETS_PER_TURN = 512,
    ITEMS_PER_PACKET = 18,
    LOG_BYTES = 8 << 20,
    PAGE_BYTES = 4096,
    SOCKET_BYTES = 8 << 20,
    LEAD_US = 500000,
    PATIENCE_US = 10000000,
};

enum kind { REQUEST, ASK, VOTE, ANSWER };

struct item {
    uint32_t request;
    uint16_t kind, sender;
    char filler[56];
};

struct packet {
    char header[48];
    struct item items[ITEMS_PER_PACKET];
};

struct request {
    int64_t due_us, start_us, end_us;
    uint16_t cell[QUORUM]; /* The anchor comes first. */
};

/* Those of the senders follow the nodes'. */
static struct sockaddr_in address[MAX_NODES + SENDERS];
static int sender_fd[SENDERS], batched;
static struct request requests[MAX_REQUESTS];
static long request_count;
static int64_t origin_us;

static int64_t clock_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000 - origin_us;
}

static int loopback_socket(struct sockaddr_in *bound) {
    int fd = socket(AF_INET, SOCK_DGRAM, 0), buffer_bytes = SOCKET_BYTES;
    socklen_t length = sizeof *bound;
    *bound = (struct sockaddr_in){.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    if (fd < 0 || setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes) ||
        bind(fd, (struct sockaddr *)bound, length) || getsockname(fd, (struct sockaddr *)bound, &length))
        err(1, "socket");
    return fd;
}

/* Overwriting syncs about twice as fast as appending, which must also save the file's new length. */
static int prewritten(const char *folder, int bytes) {
    static const char page[PAGE_BYTES];
    int fd = open(folder, O_TMPFILE | O_WRONLY, 0600);
    if (fd < 0) err(1, "%s", folder);
    for (int pages = 0; pages < bytes / PAGE_BYTES; pages++)
        if (write(fd, page, PAGE_BYTES) != PAGE_BYTES) err(1, "log");
    if (fsync(fd)) err(1, "log");
    return fd;
}

/* A node's process has one of these. */
static struct {
    int socket_fd, self, count;
    struct packet packets[PACKETS_PER_TURN];
    struct iovec vectors[PACKETS_PER_TURN];
    struct mmsghdr messages[PACKETS_PER_TURN];
    struct iovec *open[MAX_NODES + SENDERS];
} outbox;

static void flush(void) {
    for (int sent = 0, more; sent < outbox.count; sent += more)
        if ((more = sendmmsg(outbox.socket_fd, outbox.messages + sent, outbox.count - sent, 0)) < 0) err(1, "send");
    for (int i = 0; i < outbox.count; i++)
        outbox.open[(struct sockaddr_in *)outbox.messages[i].msg_hdr.msg_name - address] = NULL;
    outbox.count = 0;
}

/* Answers never share a datagram, since each stands for another storage server's. */
static void post(int to, enum kind kind, uint32_t request) {
    struct iovec *vector = batched && kind != ANSWER ? outbox.open[to] : NULL;
    if (!vector || vector->iov_len == sizeof(struct packet)) {
        if (outbox.count == PACKETS_PER_TURN) flush();
        vector = outbox.open[to] = outbox.vectors + outbox.count;
        *vector = (struct iovec){outbox.packets + outbox.count, sizeof outbox.packets->header};
        outbox.messages[outbox.count++].msg_hdr = (struct msghdr){
            .msg_name = address + to, .msg_namelen = sizeof *address, .msg_iov = vector, .msg_iovlen = 1};
    }
    *(struct item *)((char *)vector->iov_base + vector->iov_len) =
        (struct item){.request = request, .kind = kind, .sender = outbox.self};
    vector->iov_len += sizeof(struct item);
}

/* Returns whether the item needs this node's vote. The anchor's own is synced before it reads any other. */
static int serve(const struct item *item) {
    static uint8_t votes[MAX_REQUESTS];
    for (int seat = 1; item->kind == REQUEST && seat < QUORUM; seat++)
        post(requests[item->request].cell[seat], ASK, item->request);
    if (item->kind == VOTE && ++votes[item->request] == QUORUM - 1)
        post(MAX_NODES + item->request % SENDERS, ANSWER, item->request);
    return item->kind != VOTE;
}

static void save(int fd, const void *bytes, ssize_t length, off_t offset) {
    if (pwrite(fd, bytes, length, offset) != length || fdatasync(fd)) err(1, "log");
}

/* Takes whatever has arrived, and makes all its votes durable together. */
static _Noreturn void run_node(int log_fd, int position_fd) {
    static struct packet packets[PACKETS_PER_TURN];
    static struct iovec vectors[PACKETS_PER_TURN];
    static struct mmsghdr messages[PACKETS_PER_TURN];
    static struct item cast[PACKETS_PER_TURN * ITEMS_PER_PACKET];
    for (int i = 0; i < PACKETS_PER_TURN; i++) {
        vectors[i] = (struct iovec){packets + i, sizeof *packets};
        messages[i].msg_hdr = (struct msghdr){.msg_iov = vectors + i, .msg_iovlen = 1};
    }
    off_t offset = 0;
    while (1) {
        int count = recvmmsg(outbox.socket_fd, messages, PACKETS_PER_TURN, MSG_WAITFORONE, NULL), votes = 0;
        if (count < 0) err(1, "receive");
        for (int i = 0; i < count; i++)
            for (struct item *item = packets[i].items; (char *)item < (char *)(packets + i) + messages[i].msg_len; item++)
                if (serve(item)) cast[votes++] = *item;
        flush();
        if (votes == 0) continue;
        ssize_t bytes = votes * sizeof *cast;
        if (offset + bytes > LOG_BYTES) offset = 0;
        save(log_fd, cast, bytes, offset);
        offset += bytes;
        save(position_fd, &offset, sizeof offset, 0);
        for (int i = 0; i < votes; i++)
            if (cast[i].kind == ASK) post(cast[i].sender, VOTE, cast[i].request);
        flush();
    }
}

static void ask_anchor(int socket_fd, long index) {
    struct packet packet = {.items = {{.request = index, .kind = REQUEST}}};
    struct sockaddr_in *to = address + requests[index].cell[0];
    requests[index].start_us = clock_us();
    size_t bytes = sizeof packet.header + sizeof *packet.items;
    if (sendto(socket_fd, &packet, bytes, 0, (struct sockaddr *)to, sizeof *to) < 0) err(1, "send");
}

/* Returns how many requests were answered. */
static int take_answers(int socket_fd) {
    int answered = 0;
    for (struct packet answer; recv(socket_fd, &answer, sizeof answer, MSG_DONTWAIT) > 0; answered++)
        requests[answer.items[0].request].end_us = clock_us();
    return answered;
}

static void *run_sender(void *lane) {
    struct pollfd replies = {.fd = sender_fd[(long)lane], .events = POLLIN};
    int64_t give_up_us = requests[request_count - 1].due_us + PATIENCE_US;
    long next = (long)lane;
    int undecided = 0;
    prctl(PR_SET_TIMERSLACK, 1);
    while ((next < request_count || undecided > 0) && clock_us() < give_up_us) {
        int may_send = next < request_count && undecided < MAX_OPEN_PER_SENDER;
        int64_t idle_us = (may_send ? requests[next].due_us : give_up_us) - clock_us();
        if (idle_us > 0) {
            ppoll(&replies, 1, &(struct timespec){idle_us / 1000000, idle_us % 1000000 * 1000}, NULL);
            undecided -= take_answers(replies.fd);
        } else if (may_send) {
            ask_anchor(replies.fd, next);
            next += SENDERS;
            undecided++;
        }
    }
    return NULL;
}

/* Gives each request four different nodes, by a partial shuffle. */
static void read_requests(int node_count) {
    static uint16_t deck[MAX_NODES];
    for (int node = 0; node < node_count; node++) deck[node] = node;
    for (long due_us; scanf("%ld", &due_us) == 1; request_count++) {
        if (request_count == MAX_REQUESTS) errx(2, "more than %d requests", MAX_REQUESTS);
        struct request *request = requests + request_count;
        *request = (struct request){.due_us = due_us, .start_us = -1, .end_us = -1};
        for (int seat = 0; seat < QUORUM; seat++) {
            int drawn = seat + random() % (node_count - seat);
            request->cell[seat] = deck[drawn];
            deck[drawn] = deck[seat];
            deck[seat] = request->cell[seat];
        }
    }
    if (request_count == 0) errx(2, "no due times on standard input");
}

static pid_t start_node(const char *folder, int node, int socket_fd) {
    int log_fd = prewritten(folder, LOG_BYTES), position_fd = prewritten(folder, PAGE_BYTES);
    pid_t pid = fork();
    if (pid < 0) err(1, "fork");
    if (pid == 0) {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        outbox.socket_fd = socket_fd;
        outbox.self = node;
        run_node(log_fd, position_fd);
    }
    close(socket_fd);
    close(log_fd);
    close(position_fd);
    return pid;
}

int main(int argc, char **argv) {
    batched = argc == 3;
    int node_count = batched || (argc == 4 && !strcmp(argv[3], "unbatched")) ? atoi(argv[2]) : 0;
    if (node_count < QUORUM || node_count > MAX_NODES)
        errx(2, "usage: floor FOLDER NODES [unbatched] <due_us, with %d to %d nodes", QUORUM, MAX_NODES);
    read_requests(node_count);

    static int node_fd[MAX_NODES];
    static pid_t nodes[MAX_NODES];
    for (int node = 0; node < node_count; node++) node_fd[node] = loopback_socket(address + node);
    for (int lane = 0; lane < SENDERS; lane++) sender_fd[lane] = loopback_socket(address + MAX_NODES + lane);
    for (int node = 0; node < node_count; node++) nodes[node] = start_node(argv[1], node, node_fd[node]);

    origin_us = clock_us() + LEAD_US - requests[0].due_us;
    pthread_t senders[SENDERS];
    for (long lane = 0; lane < SENDERS; lane++)
        if (pthread_create(senders + lane, NULL, run_sender, (void *)lane)) errx(1, "cannot start a sender");
    for (int lane = 0; lane < SENDERS; lane++) pthread_join(senders[lane], NULL);

    for (int node = 0; node < node_count; node++) kill(nodes[node], SIGKILL);
    while (wait(NULL) > 0) {}
    for (long i = 0; i < request_count; i++) printf("%ld %ld\n", (long)requests[i].start_us, (long)requests[i].end_us);
    return 0;
}
