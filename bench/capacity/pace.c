// Preloaded into a server: caps the pacing rate of each connection accepted from 192.0.2.0/24.
// PACING_MBIT lists the rates, which are assigned in rotation.
#define _GNU_SOURCE
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { MAX_RATE_COUNT = 64, BYTES_PER_MBIT = 125000, FLEET_NETWORK = 0xc00002 };

static unsigned rates[MAX_RATE_COUNT], rate_count, connection_count;

__attribute__((constructor)) static void parse_rates(void) {
    char *text = getenv("PACING_MBIT") ?: "";
    while (rate_count < MAX_RATE_COUNT && (rates[rate_count] = strtoul(text, &text, 10) * BYTES_PER_MBIT))
        rate_count++;
}

int accept4(int listener, struct sockaddr *address, socklen_t *length, int flags) {
    int descriptor = syscall(SYS_accept4, listener, address, length, flags);
    struct sockaddr_in peer;
    socklen_t peer_length = sizeof peer;
    if (descriptor < 0 || !rate_count || getpeername(descriptor, &peer, &peer_length)) return descriptor;
    if (peer.sin_family != AF_INET || ntohl(peer.sin_addr.s_addr) >> 8 != FLEET_NETWORK) return descriptor;
    unsigned rate = rates[__atomic_fetch_add(&connection_count, 1, __ATOMIC_RELAXED) % rate_count];
    if (setsockopt(descriptor, SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate)) {
        perror("setsockopt(SO_MAX_PACING_RATE)");
        abort();
    }
    return descriptor;
}

int accept(int listener, struct sockaddr *address, socklen_t *length) {
    return accept4(listener, address, length, 0);
}
