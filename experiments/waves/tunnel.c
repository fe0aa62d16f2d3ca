// One machine's user-space tunnel, for small_fleet.py. It carries packets for 10.9.0.N to port 15000 + N on loopback.
// usage: tunnel N EXTRA_NS, where EXTRA_NS is burnt on each packet, as a cipher would.
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

static long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000L + now.tv_nsec;
}

static void burn(long ns) {
    for (long end = now_ns() + ns; now_ns() < end;) {
    }
}

static struct sockaddr_in end_of(int machine) {
    return (struct sockaddr_in){AF_INET, htons(15000 + machine), {htonl(INADDR_LOOPBACK)}, {0}};
}

int main(int count, char **arguments) {
    if (count != 3) {
        return 2;
    }
    int machine = atoi(arguments[1]), buffer = 4 << 20;
    long extra_ns = atol(arguments[2]);
    int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK), udp = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
    struct ifreq device = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    snprintf(device.ifr_name, IFNAMSIZ, "tun%d", machine);
    struct sockaddr_in own = end_of(machine);
    if (ioctl(tun, TUNSETIFF, &device) || bind(udp, (struct sockaddr *)&own, sizeof own) ||
        setsockopt(udp, SOL_SOCKET, SO_RCVBUFFORCE, &buffer, sizeof buffer)) {
        perror("tunnel");
        return 1;
    }
    unsigned char packet[2048];
    for (;;) {
        struct pollfd both[] = {{tun, POLLIN, 0}, {udp, POLLIN, 0}};
        poll(both, 2, -1);
        ssize_t size;
        if (both[0].revents && (size = read(tun, packet, sizeof packet)) >= 20 && packet[0] >> 4 == 4) {
            struct sockaddr_in to = end_of(packet[19]);
            burn(extra_ns);
            sendto(udp, packet, size, 0, (struct sockaddr *)&to, sizeof to);
        }
        if (both[1].revents && (size = recv(udp, packet, sizeof packet, 0)) > 0) {
            burn(extra_ns);
            if (write(tun, packet, size) < 0) {
                continue; // The device is not up yet.
            }
        }
    }
}
