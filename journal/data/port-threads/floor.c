// The least that two round trips can take: an echo server that first asks three others by datagram, and does nothing else.
// Usage: floor FIRST_PORT NUMBER [batched]. Four of them ask each other. All threads wait awake.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <unistd.h>

#define AT(port) (struct sockaddr_in){AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}}
enum { RING = 1024 };
int first, me;
struct { int fd, length; long round; char bytes[1024]; } held[RING];

void *answer(void *unused) {
    int fd = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
    struct sockaddr_in from;
    long question[8];
    bind(fd, (void *)&AT(first + me), 16);
    for (socklen_t size = 16;;)
        if (recvfrom(fd, question, sizeof question, 0, (void *)&from, &size) > 0) sendto(fd, question, sizeof question, 0, (void *)&from, size);
}

int main(int count, char **words) {
    first = atoi(words[1]), me = atoi(words[2]);
    int door = socket(AF_INET, SOCK_STREAM, 0), udp = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), poll = epoll_create1(0);
    long asked = 0, answered[3] = {0}, in = 0, out = 0, questions[3][8], heard[8];
    struct sockaddr_in jurors[3];
    struct iovec parts[3];
    struct mmsghdr messages[3];
    struct epoll_event events[64];
    pthread_t thread;
    pthread_create(&thread, 0, answer, 0);
    setsockopt(door, SOL_SOCKET, SO_REUSEADDR, &(int){1}, 4), setsockopt(door, IPPROTO_TCP, TCP_NODELAY, &(int){1}, 4);
    if (bind(door, (void *)&AT(first + me), 16) || listen(door, 999)) return 1;
    epoll_ctl(poll, EPOLL_CTL_ADD, door, &(struct epoll_event){EPOLLIN, {.fd = door}});
    for (int i = 0; i < 3; i++) {
        jurors[i] = AT(first + (me + 1 + i) % 4), parts[i] = (struct iovec){questions[i], sizeof *questions};
        messages[i] = (struct mmsghdr){{jurors + i, 16, parts + i, 1}};
    }
    for (;;) {
        long before = in;
        for (int n = epoll_wait(poll, events, 64, 0); n-- > 0;) {
            int fd = events[n].data.fd, at = in % RING;
            if (fd == door) fd = accept(door, 0, 0), epoll_ctl(poll, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {.fd = fd}});
            else if ((held[at].length = read(fd, held[at].bytes, sizeof held->bytes)) <= 0) close(fd);
            // A write needs no round.
            else if (held[at].bytes[1] != '2') write(fd, held[at].bytes, held[at].length);
            else held[at].fd = fd, held[at].round = asked + 1, in++;
        }
        if (in > before) {
            asked++;
            for (int i = 0; i < 3; i++) questions[i][0] = asked, questions[i][1] = i;
            if (count > 3) sendmmsg(udp, messages, 3, 0);
            else for (int i = 0; i < 3; i++) sendto(udp, questions[i], sizeof *questions, 0, (void *)(jurors + i), 16);
        }
        while (out < in && recv(udp, heard, sizeof heard, 0) > 0) answered[heard[1]] = heard[0];
        for (long round; out < in && (round = held[out % RING].round) <= answered[0] && round <= answered[1] && round <= answered[2]; out++)
            write(held[out % RING].fd, held[out % RING].bytes, held[out % RING].length);
    }
}
